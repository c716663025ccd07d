# bellows-6: the gateway cuts off readers that pause or slow down

**Found by** a model, as the tester "bellows".

**Symptom.** A client that read 30 MB fast and then 20 KB/s lost its download. So did one that waited 15 s before it read 500 KB, which worked in
version 4.

**Cause.** A write that was blocked for `--timeout-s` counted as a client that had stopped. But a fast phase grows the receive buffer to megabytes,
and Linux reopens the window only after a fraction of that is read. And since the fix of reports-3, the send buffer holds only 32 KiB.

**Fix.** The timeout exists to free memory and connections, so it applies only while those are scarce: bodies take half of the budget, those of the
address half of its share, or few connections are free. Otherwise a write may be blocked for 30 timeouts.

**Test.** `blocked_write_fails_early_only_while_resources_are_scarce`, which tests the new type. The failure before the fix was seen with the two
scripts of the tester.

**Cost.** A client that stops reading keeps its connection for 300 s instead of 10 s while nothing is scarce. Under load, such readers are still cut
off.
