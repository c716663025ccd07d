# fuel-refusals: A gateway sends each GET of a flood 17 times

**Found by** a model, by reading, and [confirmed](../leads.md) on real processes.

**Symptom.** At 1,000 expensive GETs/s, most got their 503 after 2.5 s, and the gateway used several times the CPU time of GETs that fail at once.

**Cause.** The gateway repeated every query that a full block refused, so that bursts load. Nothing tied the repetitions to what they achieve.

**Fix.** Each service has a budget of 16,384 repetitions. A response adds 16, the most that one GET can use, and a second adds 250. Without a token, a refused GET gets 503.
So up to 1,024 concurrent GETs are repeated as before, and a flood costs at most a multiple of what the service answers.

| Option | Result |
|---|---|
| No repetition after a refusal for fuel, as the expected failure demanded | Rejected. Of a burst of 100 GETs that exceeds the fuel of a block, 95 got 503, and otherwise none. A refusal also does not name its budget, and clients of version 4 could not decode a new reason |
| A budget of 1,024 and 4 per response, in which a GET without a token skips its round | Rejected. At 500 GETs/s it saved only half of the CPU time (2.2 to 2.6 s against 3.5 to 5.3 s, and 0.9 s without repetitions), probably because of its timers, and the 503 came as late |
| A budget of 16,384 and 16 per response, and 503 without a token | Chosen |

| Real processes in turn, at a load average of about 140 | Before | After |
|---|---|---|
| 1,000 expensive GETs/s for 8 s, from a full budget: median latency | 3.1 s, 2.6 s | 0.12 s, 0.10 s |
| The CPU time of the gateway | 6.9 s, 5.8 s | 2.8 s, 3.0 s |
| The responses with status 200 | 440, 963 (whose slowest took 10.6 s) | 460, 535 |
| The slowest GET of another service | 342 ms, 325 ms | 105 ms, 96 ms |
| Directly after that flood, bursts of 250 bodies of 200 KB and of 200 expensive GETs | No 503 | No 503 |
| A burst of 1,000 bodies of 200 KB: the slowest | 1.3 s, 1.5 s | 1.1 s, 1.7 s |
| 100 ms away and with a member down, bursts of 200 expensive GETs, 500 bodies of 200 KB and 2,000 chunked ones | No 503 | No 503 |
| 200 expensive GETs/s, which is twice the capacity: status 200 | 787, 773, 570 | 709, 607, 668 |

In the last row the responses pay for most repetitions, so a mild overload still gets its 503 after about 2.5 s.

**Test.** `flood_of_refused_queries_is_repeated_only_within_the_budget`, `responses_restore_the_repetitions_after_a_flood` and
`responses_and_time_add_tokens_up_to_the_limit_of_each_service`. They replace the expected failure, which demanded 503 for a burst of 16 GETs.

**Cost.** One hash per GET, and 128 KiB. During a flood, the other users of that service get few repetitions too.
