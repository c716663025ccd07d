# Streams stayed on a member that loses packets

**Found by** the simulator's gray failures with a loss rate that no test had used. With 5% loss at every leader, 2 of 6 seeds had a p99 of 674 and 729 ms although all leaders had resigned
within 2.2 s. The packets between the groups showed a new leader that pulled from the old leader of its source for the rest of the run.

**Cause.** After a takeover, a puller ignored every redirect for 30 s, because the announcer might name the server that had caused the stall. But a lossy member causes stalls and also announces heads, so it can win the takeover.
It then went on standby, and its redirect was ignored. The same rule kept streams on followers after any stall, when the leader could have carried them.

**Fix.** A puller ignores only redirects to suspected servers: the one that it was pulling from at a stall, or else the one that the announcer names before its first slice. The six seeds then had 171 to 227 ms.

**What failed.** Following that first redirect after 1 s stalled a stream twice for one silent member, and failed `redirect_to_a_silent_member_stalls_a_stream_only_once`.

**What remains.** A lossy announcer that is already on standby names a healthy member at once, which is then suspected. The stream stays until its source has another carrier, or until
the next stall. No run has shown that. A flag in `Redirect` could tell the two cases apart.

**Test.** `stream_leaves_the_server_of_a_takeover_once_that_is_on_standby`. Its first two versions also passed without the fix, because a second puller was still subscribed.
