# The threshold signature scheme

## Problem

Each block gets one group signature. Its own replicas pay for signing it, and every other group pays for verifying it,
once per stream slice. At 60 groups and 40 blocks/s a replica verifies up to 2,360 certificates a second under distinct
keys, so the cost of verification decides.

## Options

`experiments/threshold-schemes`, 5 of 7, one core of an AMD EPYC host with a load average above 100. Medians in µs, as
the range of three runs. "Share" and "Combine" include decoding; "Combine" includes verifying the result. Both FROST rows
verify with `ssc-crypto`.

| | Nonce | Share | Combine | Verify | In a batch at 6 groups | 60 | 142 |
|---|---|---|---|---|---|---|---|
| FROST, API of `frost-ed25519` | 78-79 | 537-605 | 588-670 | 16-17 | 18 | 7 | 6-7 |
| FROST, `ssc-crypto` | 29-39 | 117-145 | 68-80 | 16-17 | 15-18 | 6-7 | 6-7 |
| BLS12-381, `blst`, 48-byte signatures | 0 | 149-191 | 1,401-1,859 | 1,305-1,362 | 500-665 | 375-495 | 456-490 |

Cores per signing replica, computed from those costs for 40 blocks/s and 3,333 messages/s into each group:

| | 6 groups | 60 | 142 | One signature per message |
|---|---|---|---|---|
| FROST, API of `frost-ed25519` | 0.03 | 0.04-0.05 | 0.05 | 2.1-2.3 |
| FROST, `ssc-crypto` | 0.01 | 0.02-0.03 | 0.03 | 0.5-0.6 |
| BLS | 0.16-0.19 | 0.9-1.2 | 1.6-1.7 | 1.7-2.3 |

BLS has one advantage: any 2f + 1 shares combine, so a stalling signer costs nothing. In the consensus harness (simulated
time, 7 replicas), 100 FROST blocks took 76 ms with honest signers, 95 ms when two withheld their shares, and 75 to 76 ms
when two corrupted or declined them. A silent signer thus costs one share timeout per view. BLS was measured only as
primitives, not inside the protocol.

## Choice

FROST. BLS alone would use the whole core at 60 groups. One signature per message is too expensive under either scheme.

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
