# backup-10: a slow backup retains the log without a bound

**Found by** a model, as the tester "backup".

**Symptom.** A data directory with 150 MB of data reached 1.6 GiB.

**Cause.** A pin kept all blocks after its checkpoint while the log was read.

**Fix.** A pin stops keeping the log beyond `flush_log_bytes` plus four times the ordinary retention: 160 MiB by default, and less on small disks.

**Test.** `pin_keeps_a_bounded_log`.

**Cost.** A backup that reads more slowly than the group writes fails, and its error says so.
