# The cost of requests and replies outside execution

## Problem

On `peer_mix`, signatures took 25% of an event loop and SHA-256 5%. The generator lagged at 80,000 updates/s, and a client
of many groups sent nearly one packet per request.

All figures are from 10 cores of a 32-core AMD EPYC (Zen 5) whose other cores ran builds, with data on tmpfs, without LTO,
in runs of 4 to 10 s. Compare them only within a table.

## Verifying a batch on f + 1 members

[An earlier entry](signature-verification.md) guessed that 2f + 1 members must verify, so that each quorum holds an honest
verifier. That is true only if the others vote without hearing from the verifiers. If they wait for them, f + 1 suffice.

The sender of a batch with 64 or more signatures counts as its first *attester*. The next f eligible members verify it and
broadcast its digest. A replica accepts the batch once f + 1 members have attested it.

### Safety

The claim is that an honest replica accepts only valid batches. Nothing else in the protocol changes.

1. Validity is a function of the bytes, the cluster and the group, and the digest binds the bytes. A slice carries its own
   key, which execution compares with the registry, so its validity depends on no state either.
2. A replica accepts a batch after its own verification, with a certificate, or with the attestations of f + 1 members.
3. An honest replica sends only batches that it has accepted, and names only batches that it has verified. A member that
   relays or serves a batch therefore attests it as well as its origin does.
4. Take the first acceptance of an invalid batch by an honest replica. It was no verification. A certificate implies an
   honest voter, and f + 1 attesters include an honest one. Each of those accepted the batch earlier, which is a contradiction.
5. Step 4 needs attesters of one epoch, because two epochs may have 2f faulty members together. The transport closes the
   connections of replaced members before it accepts their successors. A replica drops the attestations of a member when
   its connection closes, and all attestations when it enters an epoch. It ignores those of joining members and of members
   in another epoch.

Attestations are not signed, stored or forwarded. Members may disagree about the verifiers, which costs only time.

The simulator's `FalseAttester` forges requests and slices and attests them. The planted fault `too-few-attestations` lowers
the threshold to f, and seed 9 then ran a keyed update twice. Without it, seeds 0 to 249 passed.

### Delay

- A replica that needs a batch waits 1 ms plus 8 µs per unverified signature, which is up to twice the verification, and then
  verifies by itself. Its own verifications restart that wait, because the verifiers are busy at the same time. No batch waits
  longer than 100 ms.
- It does not wait for a disconnected verifier, or for a batch that it has fetched for a block.
- The next member replaces a verifier that is on standby, or that has missed a batch and then stays silent for 100 ms.
- The leader holds its proposal for at most one batch per sender. Otherwise that batch would wait for a whole block.
- The first draft let a small batch overtake a large one of the same sender, which would reorder slices. Batches now enter
  the pool in the order of their arrival.

### Measurements

`peer_mix`, one group of 7 on 7 cores, one binary with the threshold off and at 64, alternating. Latencies are p50 / p99 in ms.

| Case | Every member verifies | f + 1 verify |
|---|---|---|
| 15,000/s: replica cores | 4.97 | 4.28 |
| 15,000/s | 22 / 44 | 22 / 40 |
| 25,000/s | 66 / 206 | 36 / 140 |
| 30,000/s, three runs | 87 / 259, 94 / 222, 59 / 130 | 39 / 74, 61 / 156, 46 / 156 |
| The same, CPU µs per update on all replicas | 216, 225, 216 | 203, 211, 208 |
| 35,000/s offered: goodput | 29,950 | 32,750 |
| 20,000/s with the leader and another member paused, two runs | 39 / 485, 36 / 517 | 33 / 460, 34 / 472 |

At 35,000/s the members verified 39% of the signatures that they received, where 33% is the minimum. The leader gave up
waiting for 19% of them and the followers for 1 to 3%. The leader has no clients, so it still verified no more than the
busiest follower.

A threshold of 16 changed nothing beyond the noise: 4.18 cores at 15,000/s, and a goodput of 30,900. The 64 is computed for
a network whose packets cost 0.1 ms: four members save 64 × 5 µs each, and two verifiers send 12 packets.

## Hashing and decoding

Nanoseconds per request, fastest of 300 runs over 256 requests, two series each. All digests are unchanged.

| Step | Before | Padded in place, one compression call | And 16 inputs at once |
|---|---|---|---|
| Action digest and request ID | 395, 410 | 246, 233 | 195, 184 |
| Outcome digest and leaf | 232, 249 | 166, 161 | 112, 110 |
| Reply tree | 122, 132 | | 50, 51 |

The batches of peers and the reply tree use the last column. Together this saves about 0.4 µs per update, which a run of
the whole system cannot resolve. Decoding remains at 300 ns.

**Page faults** and `madvise` took 4.5% of the event loop. mimalloc returned the large buffers of verification and of the log to
the system after 10 ms, which is less than a block. With 250 ms, two pairs of runs at 30,000/s had 211,000 and 214,000 faults
instead of 609,000 and 557,000, and 3.8 and 4.3 s of system time instead of 5.2 and 5.3 s, of 52 s in total. With large arguments
a replica used 0 to 4 MiB more.

## What gained nothing

- **Larger multi-scalar batches.** A signature costs 7.6 µs in a batch of 16, 6.0 µs in one of 64 and 5.8 µs in one of 1,024.
  Removing two allocations per signature was within the noise. The transcript, three SHA-256 blocks per signature, stays.
- **Passing a batch from the socket to the log without two of its copies.** On `large_arguments` an operation cost 3,630,
  3,564 and 3,771 µs before, and 3,692, 3,658 and 3,720 µs after. Not kept.
- **Arguments as slices of their batch.** A slice costs 19 ns and a copy 41 ns. One queued request would then keep a whole batch
  in memory, outside the limits on queued bytes. Not built.
- **Waiters and the request queue** had one function in the profile, at 0.4%, and are unchanged.
- **Signing with the verification library** takes 8.3 µs instead of 8.6 µs.

## Running a public query only where its result is needed

Not built. The reply root covers the outcome, so each of the 2f + 1 signers of the header needs its digest. They could take it from
f + 1 attesters, but a query runs after the updates of its block. The attestations would thus add a network round between execution
and the signature to every block, and 32 bytes per query and attester. That would save 4/7 of the guest's run, which is 0.7 of the
4.5 µs of `get_profile`, and of its row lookup. A cached query would save nothing. Replies that f + 1 members sign outside the header would
save more, but clients would need the members' keys, and a reply would no longer have one certificate.

## The client

A busy I/O thread paused for 1/16 of the latency, which delayed replies as much as requests. It now pauses for 1/32, and keeps 1/8
between two writes to one group. A request to a group without a recent write leaves in the next round, as do 8 KiB of requests.
With 5 groups at 900 operations/s each, which is what one of 16 generators sends to a group at 10x, the writes fell from 2,600/s to
1,410/s. `set_profile` took 22.7 / 50 ms before and 22.4 / 55 ms after, and `transfer` 93 / 155 and 93 / 154 ms, in one run each.

## The generator

One thread followed the schedule and handed operations to the runtime. Wake-ups, and memory that other threads freed, cost about as much
as signing. Now several threads take turns on the schedule, and each polls its own operations. The figures include the changes to the
client. Groups of one replica served the load, because groups of 7 did not fit the cores.

| Case | Before: cores, p99 send lag | After |
|---|---|---|
| `peer_mix`, 2,000/s | 0.42, 0.41 ms | 0.35, 0.24 ms |
| `peer_mix`, 80,000/s on 3 cores | 2.65, 19 ms; 2.80, 15 ms | 2.49, 2.9 ms; 2.49, 8.9 ms; 2.60, 1.4 ms |
| `beryl_peak`, 150,000/s on 4 cores | 3.7 to 3.8, 230 to 317 ms | 3.3 to 3.7; 12, 23, 25, 27, 27, 86 and 126 ms |

The last case missed the 10 ms. Its replicas served only 88 to 97% of the load, so the generator also resent requests.
Signing is a sixth of its profile, and the rest is flat. With one I/O thread instead of two the lag was 7 ms, but goodput fell, so the
backlog had probably only moved into the client. Not kept.

## The generator without a future per operation

At 180,000 operations/s of `beryl_peak` on 4 cores, signing took 18% of the generator, and polling and waking its futures 15%. Most other
entries were short functions that are the first to access some memory, so cache misses were the likely cost. Payloads, CBOR and
proofs were a wrong guess: SHA-256 took 4% in total, and they are unchanged.

1. **Batches.** A `RequestQueue` replaces the future, the channel and the timer of each operation. Requests and results change threads in
   batches, a session keeps consecutive requests in adjacent memory, and each thread has its own log. These were measured only together.
2. **Huge pages** for the generator's heap, which then returns no memory to the system. They saved 0.2 to 0.4 cores but did not reduce the
   lag, probably because a page fault can wait for the kernel to compact memory.
3. **Pacing.** The generator touches its heap before the run. A turn ends at most 64 operations instead of 256, so that the replies of a
   large block do not delay the schedule. These two were also measured only together.

Each entry is one run of 5 to 6 s: the generator's cores, and its p99 send lag in ms. Groups of one replica shared 6 cores and refused 0 to 15%.
Runs of the last two rows followed the others instead of alternating with them.

| Changes | 6 groups | 4 groups | 3 groups |
|---|---|---|---|
| None | 3.72, 465; 3.48, 25; 3.55, 112 | 3.73, 162 | 3.70, 677 |
| 1 | 3.06, 5.1; 2.98, 11 | 3.34, 19 | 3.09, 21 |
| 1 and 2 | 2.77, 5.6; 2.86, 31 | 2.90, 79 | 2.78, 15 |
| 1 and 3 | 2.83, 9.9 | | |
| All | 2.62, 2.0 | 2.57, 3.8 | 2.41, 1.4 |

With 2 or 3 cores for the replicas:

| Changes | Refused `set_profile` | Duration | Cores | p99 send lag |
|---|---|---|---|---|
| None | 29% | 9 s | 3.63 | 197 ms |
| All | 10%, 12% | 9 s | 2.40, 2.29 | 1.2, 1.1 ms |
| All | 40% | 24 s | 2.61 | 6.7 ms |
| All | 53%, 62% | 9 s | 2.49, 2.34 | 7.6, 18 ms |
| All | 59% | 42 s | 2.39 | 3.1 ms |

`peer_mix` at 2,000/s is unchanged, at 0.45 cores and 0.23 ms. Signing is now 26% of the profile and SHA-256 7%. The I/O threads take 38%.

**A mistake.** The first draft read the send time after it had handed the requests to the client. If the thread was preempted in between,
a request ran before its recorded send time, and the checker reported `UpdateOrder`. On crowded cores this happened in 2 of 6 runs,
and in none of 6 with the time read first.

## The memory of an idle replica

In a new group of 4 without services, a replica has 24 MiB resident after 14 s, of which 3.9 MiB are anonymous. In version 1 it has 21.5 and
2.6 MiB. The remainder is mostly the executable, which all replicas of a host share.
