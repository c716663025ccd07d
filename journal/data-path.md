# Copies, hashes, signatures and log writes in version 5

## Problem

On a fleet at 5x, replicas wait for cores, so saved CPU time counts about twice. Outside the scheduler and the guests, a replica spent 9% on signatures, 8% in `memmove`
and 3.5% in SHA-256, and a log write took 2.8 ms instead of the 0.55 ms of an idle host. The guess was that repeated work on each byte explained much of that. **It explained little:**
the changes below save about 4% of the execution time, and an estimated 1 to 2% of the other CPU time. Their effect on latency and goodput was not measured, because it is below the noise.

All local figures are from `quick` builds without LTO, on a shared virtual Xeon with AVX-512 and SHA extensions. The bug fixes after `fe9d73c5` hardly touch these paths, and none of their functions there has 0.1% of a profile.

## What happens to a byte

These counts come from reading the code, and omit the copies of TLS and the kernel.

| Data | Work | Before | After |
|---|---|---|---|
| A received batch | Copies between its frame and `pwrite` | 4 | 1 |
| | Hashes: BLAKE3 for its digest, XXH3 in the log | 2 | 2 |
| A request | SHA-256, and decodings, on each member | 1 | 1 |
| The messages of a slice | SHA-256 at the puller; at other members | 2; 1 | 1; 1 |
| | Of those, during execution | 1 | 0, unless the batch was attested, or the slice merged or overlaps |
| The proof of a slice | SHA-256 at the puller; at other members | 2; 1 | 1; 1 |
| A reply | SHA-256 on each member; encodings on one | 1; 1 | 1; 1 |

## Execution

`scripts/compare_executors.py` showed differences of up to 8% between two copies of one binary. [Random switches per block](../experiments/block-switches/README.md) resolve about 0.3%, which is
the scatter of the unused switches. Cells are the change of the CPU time of a block in percent, with 60 groups, in one run each.

| Change, by itself | 1x | 5x | Kept |
|---|---|---|---|
| The messages of a slice are hashed with the verification of its batch | -1.5 | -1.6 | Yes |
| The state of the streams is prefetched before messages are appended | -1.2 | -0.8 | Yes |
| The same before induction, in two runs | -0.4, -0.2 | -0.2, -0.2 | Yes |
| The memtable prefetches 1 KiB ahead of an append | -0.5 | -0.5 | Yes |
| It applies 192 writes together instead of 48 | -0.5 | -0.5 | Yes |
| The messages of slices are prefetched, in two runs | -0.4, -0.3 | -0.1, -0.2 | No |
| The buffer of the write digest is prefetched; is half as large | -0.2; +0.2 | +0.1; 0.0 | No |
| The buffer of a segment starts with the size of its first message | +0.7 | +0.3 | No |
| A frontier is hashed as one slice | -0.8 | -0.6 | No: it needs `unsafe`, and LTO probably does most of that |

Removing work altogether bounds what any further design could gain:

| Work that is skipped | 1x | 5x |
|---|---|---|
| Writing the incoming and outgoing entries of streams | -3.2 | -1.3 |
| The state digest over segments; over those entries | -0.7; -0.3 | -0.6; +0.1 |
| Inheriting the cached segments of a stream | -0.3 | -0.4 |
| Validating names; checking their UTF-8 | -0.3; -0.2 | -0.5; 0.0 |

The ordered index of the memtable takes 0.5 to 4% while scans miss the row cache. A fleet's profile did not show it, so it was left alone.

## The event loop

Cells are percentages of the samples of the hot group in `one_of_60.toml` at 3x, where most slices have one message. The runs alternated, and the later build
had other changes too. The second run of the earlier build had a busier host and larger blocks.

| Work | Before | After |
|---|---|---|
| A follower appends to the log | 1.0, 0.9 | 0.8, 0.8 |
| It inducts slices | 2.0, 2.6 | 1.5, 1.5 |
| It hashes and checks their messages, at any time | 1.4, 1.9 | 1.8, 1.9 |
| The leader does so | 2.4, 3.2 | 2.8, 2.6 |
| A follower computes request IDs, with separate batches for signed and unsigned ones | 0.5, 0.9 | 0.7, 0.7 |

- **Early hashing moves work, and saves none with such small slices.** It costs two allocations and a second pass over cold memory, about 0.3% of a follower. It stays, because the certificate waits for execution. For the
  leader's last batch, it delays the vote by what it saves the execution.
- **The copies** had 2.5% of the samples on a crowded host with large blocks, and [nothing on an idle one](flat-profile.md#copies-purges-and-the-clock). They are removed because the fleet is crowded.
- **Separate batches of IDs** were reverted. The kernel for 16 inputs takes 44 ns per block of a short input instead of 63 ns, which is 0.1% of a replica at best.
- **The proofs of slices** were 3.1 to 3.6% of that leader, which hashed each twice. It now checks only the length on arrival. That was not profiled again.

Alternating two inputs on the SHA extensions gains nothing: 44.6 ns per block instead of 45.4. The vector kernel takes 25 ns for long inputs, but only for equal lengths.

## Signatures

| Signatures | 4, alone | 5 | 8 | 16 | 32 | 64 | 128 | 512 | 2,048 |
|---|---|---|---|---|---|---|---|---|---|
| µs, fastest of 60 | 86 | 125 | 110 | 161 | 266 | 476 | 978 | 3,207 | 10,458 |

A call costs about 55 µs, plus 55 µs for each 8 signatures or fewer. Verifying the remainder alone saves 30 µs if it is one signature, and nothing from two on. Nothing was changed:

- The library builds tables of 32 multiples per point. Smaller tables and half-size scalars would save an estimated 40%, which is **the largest gain left here**, but need own curve arithmetic.
- Fewer calls would put more signatures between the last batch and the proposal.
- Attesting the leader's first batch of slices would save an estimated 1% of a group's CPU time, and a late attestation would delay a vote.

At 5x, a follower of a fleet stores a block 0.4 to 0.8 ms after its proposal, and spends 0.8 to 1.1 ms per block on verification. Only the leader's last batch, about 0.15 ms, must follow the proposal.
Small batches wait until the *unverified* ones are as many as the senders, so probably until the proposal whenever a member has sent none or one is already verified. Verifying on arrival cost 0.15 ms more per block
on a fleet and did not shorten that time, but was tried only with batches that leave with the share. Counting the senders instead was tried on one overloaded machine, and decided nothing.

## The log

Medians of 120 interleaved writes with `fdatasync`, on ext4 without a journal and a virtual disk with a write cache:

| Write | Duration, µs | CPU time, µs | Sleeps |
|---|---|---|---|
| 700 B; with `O_DIRECT` | 267; 250 | 64; 61 | 3 |
| 180 KB; with `O_DIRECT` | 447; 420 | 122; 82 | 3 |
| 600 KB; with `O_DIRECT` | 819; 767 | 242; 107 | 3.7; 3 |
| 700 B or 180 KB, with all cores busy | 3,932 | 86 or 150 | 3 |

The sleeps are presumably for the data, the inode with its modification time, and the flush. `O_DSYNC` and larger folios remove none, and change the duration little. So **a write waits for cores and not for the disk.**
On the fleet, inline writes had a median of 0.9 ms and a 99th percentile of 10 to 14 ms at 1x as at 5x, although flushes are rare at 1x. Flushes and merges took about 2.5% of the replicas' CPU time.

## What stands in the way

The profile is flat: outside signatures, `memmove` and SHA-256, no function of these paths has more than 1.2% of a fleet's samples. Threshold signing and the votes are a fixed cost of about 10% of a
replica with small blocks. Decoding the commitments before the header exists, and building the replies after the own batch has left, would each shorten a cycle by an estimated 0.2 ms, and were not built.
