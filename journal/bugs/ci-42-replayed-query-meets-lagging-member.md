# ci-42: a test replayed a signed query, and got its reply

**Status.** Fixed in the test.

**Found by** a model, in one run of `.ci/run` at a load average of 90. `forged_expired_and_replayed_requests_do_not_run` expected `Replayed`.

**Cause,** by reading; it was not reproduced. A member matches the replies of a block with its waiting clients by the request's ID. If the second submission
reaches a member that has yet to apply the block of the first, it gets that block's reply. The query does not run again, and reads no later state.

**Fix.** The test waits until all members have applied that block. Its assertion is unchanged.
