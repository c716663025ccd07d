# The threshold signature scheme

## Problem

Each block gets one group signature. Its own replicas pay for signing it, and every other group pays for verifying it,
once per stream slice. At 60 groups a replica verifies thousands of certificates a second under distinct keys. FROST
signatures are cheap to verify, but the leader must choose the signers in advance, so one of them can stall a block. Any
2f + 1 BLS shares combine, but each verification is a pairing.

## Choice

FROST, with one signature per block. On one core per replica at Beryl's rate, the median local update takes 35 to 55 ms
with BLS at 60 groups, against 4 to 5 ms with FROST. The gap is smaller at 6 groups and larger at 142.
A stalling signer does not reverse that.

## Both schemes in the replica

[experiments/threshold-bls](../experiments/threshold-bls/README.md) builds BLS into the real replica, and says exactly what
was scaled. The figures describe one group of 7 with one core per replica, at Beryl's rate per group. At 60 and 142 groups
the others are single replicas. Except in the uniform rows, they only exchange calls with the measured group.

The host is a shared 32-core AMD EPYC virtual machine, over loopback, with a load average of 44-115; `fdatasync` latency was
not recorded. The other groups and the generator competed with that load, which inflates `transfer` and the uniform rows.
One binary without LTO ran both schemes alternately. Each cell is the range of three runs of 5 s. No run had a violation or
an unanswered operation.

Times are in ms. Cores, CPU time and verified certificates are per replica, and include all its work. "Certify" is the
leader's time from the prepare certificate to the certificate. `set_profile` takes one block, and `transfer` five.

| Groups | Scheme | Cores | Blocks/s | CPU per block | Certificates/s | Certify p50 | `set_profile` p50 | p99 | `transfer` p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| 6, uniform | FROST | 0.22-0.42 | 95-522 | 0.8-2.4 | 119-563 | 0.9-2.9 | 14-124 | 93-508 | 51-388 | 419-1,064 |
| | BLS | 0.32-0.47 | 77-226 | 2.1-4.1 | 92-262 | 1.9-4.2 | 82-1,395 | 314-4,026 | 233-2,943 | 649 to refused |
| 6 | FROST | 0.30-0.39 | 214-649 | 0.6-1.4 | 333-811 | 0.7-1.6 | 3-10 | 5-119 | 16-65 | 39-234 |
| | BLS | 0.44-0.50 | 83-151 | 3.3-5.3 | 202-286 | 2.5-3.8 | 14-24 | 25-69 | 84-119 | 249-459 |
| 60 | FROST | 0.39-0.44 | 347-498 | 0.8-1.1 | 2,300-2,500 | 0.8-1.1 | 4-5 | 10-16 | 11-28 | 28-94 |
| | BLS | 0.70-0.76 | 44-68 | 10.7-17.2 | 1,249-1,321 | 2.5-3.4 | 35-55 | 87-107 | 84-146 | 179-454 |
| 142 | FROST | 0.38-0.43 | 239-405 | 0.9-1.8 | 2,894-3,116 | 0.9-1.5 | 5-9 | 16-29 | 13-19 | 59-92 |
| | BLS | 0.79-0.80 | 18-32 | 24.8-43.7 | 1,582-1,800 | 3.4-36.5 | 80-191 | 197-490 | 127-241 | 464-539 |

The uniform rows mostly measure the host, and their latencies overlap. In the slowest, with BLS at a load average of 110,
1,049 operations were refused. Three BLS runs at 6 groups had one view change each, whose cause was not examined.

Blocks clock themselves, so a costlier scheme shows mainly as fewer, larger blocks and higher latency. CPU per block
therefore includes more operations under BLS, and FROST verifies more certificates because it makes more blocks.

With one follower stopped for 250 ms of every 500 ms:

| Groups | Scheme | Cores | Blocks/s | Certify p50 | p99 | max | `set_profile` p50 | p99 | `transfer` p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| 6, uniform | FROST | 0.24-0.40 | 122-554 | 0.8-2.8 | 1.8-25.7 | 22-48 | 24-184 | 135-614 | 81-542 | 373-1,249 |
| | BLS | 0.33-0.46 | 88-201 | 1.9-3.8 | 2.9-16.3 | 4-66 | 43-752 | 166-2,208 | 147-1,869 | 394-3,406 |
| 6 | FROST | 0.29-0.38 | 211-582 | 0.8-1.8 | 1.4-10.6 | 22-24 | 3-9 | 24-48 | 10-55 | 23-213 |
| | BLS | 0.48-0.50 | 89-146 | 2.4-3.6 | 4.0-6.0 | 6-11 | 15-25 | 54-270 | 58-71 | 123-167 |
| 60 | FROST | 0.36-0.40 | 236-410 | 1.0-1.6 | 2.6-7.3 | 22-25 | 5-9 | 29-38 | 18-31 | 60-126 |
| | BLS | 0.62-0.65 | 36-57 | 2.6-3.7 | 4.7-12.5 | 14-17 | 46-70 | 257-296 | 91-148 | 237-705 |
| 142 | FROST | 0.34-0.39 | 233-316 | 1.2-1.3 | 4.1-10.6 | 23-29 | 6-11 | 30-67 | 18-25 | 71-99 |
| | BLS | 0.66-0.73 | 18-39 | 3.0-38.1 | 20.4-89.9 | 35-189 | 67-190 | 315-793 | 97-322 | 468-1,694 |

BLS has the expected advantage, which shows in the maximum at 6 and 60 groups: no block waits for the stopped signer. Under
FROST the slowest block waits for one share timeout of 20 ms. The signer is then chosen last for 100 timeouts, so outside the
uniform rows under 1% of the blocks wait. The stopped replica also serves clients and streams, so clients notice it under
both schemes.

CPU time in µs inside those replicas:

| | Nonce | Share | Combine and verify | Verify a certificate at 6 groups | 60 | 142 |
|---|---|---|---|---|---|---|
| FROST | 31-50 | 108-162 | 27-45 | In the batch of client signatures; see [primitives](#primitives) | | |
| BLS | 0 | 129-195 | 1,015-1,624 | 803-1,173 | 402-506 | 340-478 |
| Mean BLS batch size | | | | 1-2 | 7-12 | 12-24 |

At 60 and 142 groups, BLS verification takes 82-87% of a replica's CPU time.

## One signature per message

This variant was not built. The table multiplies the unit costs above by 3,333 messages/s out of and into a group, with
batched verification at 60 and 142 groups (7 µs for FROST). It leaves out the messages that carry the shares.

| Cores for signatures alone | Signing follower | Leader |
|---|---|---|
| FROST | 0.5-0.7 | 0.6-0.9 |
| BLS | 1.6-2.3 | 5.3-7.4 |

Under FROST that is more than the whole replica uses with one signature per block, and it grows with the load. Under BLS it
exceeds the core.

## Wrong guesses and open points

- From the primitives at a fixed 40 blocks/s, we predicted that BLS needs 0.9 to 1.2 cores at 60 groups and 1.6 to 1.7 at
  142, and so cannot run on one. It does keep up, because slower blocks put more messages under each certificate, but
  misses the latency objective in 5 of those 6 healthy runs.
- We assumed one batch of all groups' certificates per block. Slices arrive over time, so batches are much smaller, and at
  6 groups there are almost none.
- The same model gave BLS under 0.2 cores at 6 groups, and ignored latency. Two pairing checks precede a reply, the
  leader's and the follower's, and a call adds more.
- Not tried: precomputed Miller lines per group key, verification on a second core, pacing and block cost estimates tuned
  for BLS, several stalling signers, and long round trips, where a FROST retry costs more.

## Primitives

`experiments/threshold-schemes`, 5 of 7, one core of an AMD EPYC host with a load average above 100. Medians in µs, as
the range of three runs. "Share" and "Combine" include decoding; "Combine" includes verifying the result. Both FROST rows
verify with `ssc-crypto`.

| | Nonce | Share | Combine | Verify | In a batch at 6 groups | 60 | 142 |
|---|---|---|---|---|---|---|---|
| FROST, API of `frost-ed25519` | 78-79 | 537-605 | 588-670 | 16-17 | 18 | 7 | 6-7 |
| FROST, `ssc-crypto` | 29-39 | 117-145 | 68-80 | 16-17 | 15-18 | 6-7 | 6-7 |
| BLS12-381, `blst`, 48-byte signatures | 0 | 149-191 | 1,401-1,859 | 1,305-1,362 | 500-665 | 375-495 | 456-490 |

In the consensus harness (simulated time, 7 replicas), 100 FROST blocks took 76 ms with honest signers, 95 ms when two
withheld their shares, and 75 to 76 ms when two corrupted or declined them.

## Making FROST cheaper

With the library's API, signing alone took the whole budget of 0.6 ms per follower and block.

| Change | Gain by itself |
|---|---|
| No subgroup check per commitment. The library multiplies each of 8 foreign points by the group order. We send `P / 8` and the receiver multiplies by 8, which lands in the subgroup whatever was sent | 330-430 µs per share: the library takes 175-216 µs without decoding |
| One batched inversion to encode all points, the multiscalar multiplication of `curve25519-dalek`, and a table of Lagrange denominators (not measured one by one) | From those 175-216 µs to 117-145 µs, decoding included |
| Basepoint tables for nonces; the library multiplies the generator like any other point | 40-50 µs per nonce |
| The leader reuses the package of its own share to aggregate | About one "Share" per block on the leader |
| The replica draws nonces while it waits for I/O | Moves 29-39 µs off the critical path; no CPU saved |

The price is about 200 lines of group arithmetic of our own around the library's hash functions and key generation, and a
transport encoding of commitments that is not the RFC's. Hash inputs, shares and signatures are the RFC's: a test compares
them with the library for all 21 signer sets of 5 of 7.

Rejected without measuring: letting the leader send the group commitment, which signers would have to trust, and the
variants with a single binding factor, which do not prove that f + 1 honest replicas signed.

A group of one runs the same code with threshold 1. Its whole block takes about 125 µs, of which plain Ed25519 signing
would save most, but it needs no second path through consensus.

## Nonces in memory snapshots

A resumed snapshot holds nonces whose commitments are published, and no fresh randomness can change those. Deterministic
nonces are not secure in FROST. A challenge to the peers before each share would detect a resumption, for a round trip per block.
So a signer checks three signals at each input, and discards its nonces on any of them.

| Signal | Covers | Cost |
|---|---|---|
| Either clock moves by more than 2 s | Process snapshots, and machines whose clock follows the host | One batch of commitments after an idle period |
| The kernel reseeds its generator | Machines with a VM generation ID, from Linux 6.11, without any privilege | One batch a minute, at the regular reseed |
| The counters on the page of `/dev/vmclock0` change | Machines with that device, if the replica may read it | Two loads |

The driver of the generation ID exports no counter, and its uevent was removed again. But its reseed invalidates the states of
`getrandom` in the vDSO. Two copies of one state return equal bytes until then, so the check needs no knowledge of their layout.
That signal follows an interrupt, so a request that is handled in the first moments after the resumption can precede it. The VMClock
page changes before the machine runs, and has no such window.

Without either device, the resumed machine has the same memory, clocks and registers as the original. Any check gives the same
result in both, so no process can do better. The tests use a file in place of the device and a zeroed state in place of the reseed.
A C program with the same check saw the regular reseeds, 59 s apart. No real snapshot was resumed.
