# ci-18: on a busy host, the first deployment of a module expired

**Found by** a model, in one of five runs of `scripts/test` at a load average of 100 to 200 on 32 cores. Ten deployments ended with
"the request expired and never ran". A debug build repeats it with `test-service.wasm` on two cores beside 56 busy loops.

**Cause.** A replica holds deployments while a thread with the nice value 5 loads an uploaded module, so that no block waits for the load.
That took longer than the 15 s for which a request of `ssc` is valid. A second command succeeded.

**Fix.** After a certified expiry, which proves that the request never runs, `submit_with_module` sends a new request, up to 3 times. The
migration tests repeat an expired `ssc deploy` or `ssc service create` of an old release. A limit on the hold was rejected, because the load would then stall the group.

**Test.** `deployment_is_resent_at_most_three_times_and_only_after_a_certified_expiry` fails without the fix.

**Cost.** With the default timeout, a deployment can wait 45 s longer.

**Limit.** A held request gets no answer until the load ends. If that takes longer than `--timeout-s`, 30 s by default, the outcome is unknown and
nothing is resent. One run with the fix beside 56 busy loops ended that way.

`pause_moves_in_all_phases` timed out in the same run. Its attempts shared 120 s, although each loads three modules, which took 14 of 21 s on
two cores beside 6 busy loops. It now makes up to 10 attempts, and prints the phases of each that fails. That timeout was not reproduced.

**Review.** Model-reviewed by the tester "kiosk", by reading: that function drives only version 2, and the precondition and all assertions are
unchanged. It notes that an attempt must also have missed the phases, and that this race remains.
