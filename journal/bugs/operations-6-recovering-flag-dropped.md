# operations-6: a wiped member forgot that it was recovering

**Found by** a model, as the tester "operations".

**Symptom.** A wiped member started with a key backup from before a rotation, and then with the current one. It served without a rejoin,
and `ssc cluster recover` lost 20 of 20 acknowledged updates.

The cause, the fix and the cost are those of [operations-1](operations-1-wiped-member-votes.md). The test is
`a_lost_disk_recovers_after_any_two_key_files`.
