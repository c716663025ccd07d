# execution-4: scans across a transaction's own deletions stop its group

**Found by** a model, as the tester "execution".

**Symptom.** An update that removed 300 values of 1 MB and then scanned 1,700 times took 75 to 83 s.

**Cause.** The scan read each stored value before the write log hid it.

The fix, tests and cost are those of [leads-4](leads-4-scans-read-hidden-values.md).
