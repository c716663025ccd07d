# Verifying client signatures

## Problem

Every replica verifies every client signature. At 25,000 updates/s on one core an update may cost 40 µs, and batched
verification with `ed25519-zebra` took 16 to 20 µs of them in a prototype. Each signature needs two square roots to
decompress its key and its commitment, which a larger batch does not amortize.

## Options

Fastest of 30 runs on one core of an AMD EPYC (Zen 5), distinct keys, µs per signature:

| Library | Alone | 8 | 32 | 128 | 512 | 2,000 |
|---|---|---|---|---|---|---|
| `ed25519-zebra`, AVX2 backend of `curve25519-dalek` | 40 | | | | | |
| The same with its AVX-512 backend | 29 | | | | | |
| `commonware-cryptography-curve25519` | 13.6 | 8.0 | 4.9 | 4.8 | 3.7 | 3.0 |

- `curve25519-dalek` vectorizes within one point, and its decompression is scalar. Its AVX-512 backend gained about
  10% in batches.
- The commonware library puts eight signatures into the lanes of a vector, for hashing and decompression too. It
  selects its backend at run time and implements ZIP-215. A batch has a fixed cost of about 55 µs, so fewer than five
  signatures are verified alone.
- `ed25519-simd` does not compile without AVX-512, so one binary could not run everywhere. Not measured.
- Verifying each batch on only some replicas is sound if every quorum holds one honest verifier. That needs 2f + 1
  verifiers, so it saves 2/7 at n = 7: 1.3 µs per update with the faster library. That guess was wrong; see [ingress](ingress.md).

## Choice

The commonware library, pinned to an exact version. Its authors label it alpha, and a wrong verdict would split a
group, so tests compare it with `ed25519-zebra` on all pairs of small-order and non-canonical encodings and on mutated
signatures. It frames a message as `length ‖ namespace ‖ message`, so statements got that layout; they are still plain
Ed25519 messages to any other library.

## A trap in the build

With `lto = "off"` the library's field helpers were not inlined: they showed up as separate symbols in the profile, and
a replica's CPU time per block roughly tripled. That looked like a regression of the pacing change that was being
measured at the time. The release profile now compiles the library and its caller in one unit each.
