# busy-status: a command finds no replica in a running cluster

**Found by** CI. `export_continues_after_an_upgrade_during_an_erasure` failed once, because `ssc cluster upgrade` of version 4 said "no replica in .ssc/cluster.toml answers".
The log of that run was cut, so it is unknown which of two causes it had.

**First cause.** On a contended host a replica drops to one thread, and executes blocks in its event loop. The only replica of that test executes blocks with thousands of rows, and
was built without optimization. The command waits 2 s for a first status, and 5 s for any message during the trial. Six copies of the test on four shared cores gave:

| Binary of version 4 | Threads | Load average | Failures |
|---|---|---|---|
| Unoptimized | Default | Up to about 100 | 3 of 6, with "nothing was received for 5s" |
| Optimized | Default | Up to 140 | 2 of 6, likewise |
| Unoptimized | `SSC_THREADS=2` | Up to 170 | 0 of 6 |

**Second cause.** The first was taken for the whole explanation, until a lightly loaded test failed with the original message. Its log showed that the command had reported the handover before version 5
had started. By reading, a replica of version 4 reports the new epoch as serving for one round before it switches. The command then connects again, and finds no replica if all are between their binaries.
The command of version 5 waits for a certified block of the new epoch instead.

**Fix.** If no replica answers and a request has timed out, a command of version 5 keeps asking for 20 s. Refused connections still fail at once. `--timeout-s` does not shorten that wait.
A thread for every block would cost two switches each, which is what one thread saves on such hosts. So the silence itself stays open, with the expected failure `long_blocks_stay_off_the_event_loop_of_a_contended_replica`.

**Tests.** `command_waits_for_a_silent_replica_but_not_for_a_stopped_one` fails without the fix.
The released command cannot change, so the migration tests now upgrade with the command of version 5, as the changelog says, and no longer repeat a refusal. The two tests of `rolling.rs` still run the released one.
The test above also fixes the thread count at 2, and the old releases are [optimized again](../old-release-builds.md#optimized-again).
