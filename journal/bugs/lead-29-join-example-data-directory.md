# lead-29: the example of `ssc node join` omits `--data-dir`

**Found by** a model, by reading.

**Symptom.** The new member stored its data in `/etc/ssc/data`, where the later `ssc node run --data-dir /var/lib/ssc` and the units do not look.

**Cause.** The default is beside the cluster file.

**Fix.** The example names the directory that those use.

**Test.** None: only the manual changed.

**Cost.** None.
