# Randomness

## Problem

A raffle needs bytes that no f members can predict or bias. The block digest is the leader's choice. A FROST signature is not unique: its signers choose nonces, so the last one can try
many. Hashing a VRF output of each of 2f + 1 members lets the leader choose among the subsets.

## Options

| Option | For | Against |
|---|---|---|
| Threshold BLS | Unique, and one point per share | A second curve and key generation; a pairing per verification, at [0.8 to 1.2 ms](threshold-scheme.md) |
| The coin of Cachin, Kursawe and Shoup with a second polynomial | Separate keys, so the published proofs apply as they are | It changes the transcript, key files, share recovery, the registry and cluster files. Migrated groups have no coin until a rotation |
| **That coin on the FROST shares** | No stored format changes. Migrated, excused, recovered and restored members all have a share | It needs the argument below |

The second option was the first plan. Only the third was built.

A registry has no verifying shares for the first epoch, which seemed to need a new field. It does not: each share carries `x_i G` with `x_i H`, and the verifier interpolates both. If the first sum is
the group key, the second is `xH`, whatever points a faulty member has invented. So execution needs only the group key, and not even the threshold.

## Using one key twice

**This argument is model-reviewed only. No cryptographer has checked it.** It is in the random oracle model, for f statically corrupted members.

1. *Certificates lose nothing.* A share is only ever applied to `H = hash_to_curve(id)` (RFC 9380, with a tag of its own), never to a point of a peer's choice, so it is no static Diffie-Hellman oracle.
   A simulator answers each hash query with `rG` for a known `r`, computes `x_i H = r (x_i G)` from the public verifying share, and simulates the Chaum-Pedersen proof. So a forger with coin shares
   yields a forger without them.
2. *No nonce is shared.* FROST draws fresh nonces through its `H3`. The nonce of a coin proof is SHA-512 of another tag, the secret and the ID, and those inputs determine its challenge. The challenge has a third tag.
3. *Signatures do not reveal a coin.* A signature share is `d + ρe + λc x_i` with single-use `d` and `e`, so each one is one equation with fresh unknowns, and all points that signing reveals are multiples of `G`. In the generic
   group model, `xH` for an unqueried `H` is not in the span of what the adversary has seen. This is weaker than the reduction to Diffie-Hellman that a separate key has, and is the cost of the choice.
   FROST's own proof also needs a one-more assumption.
4. *The value is unique.* All decoded points are multiplied by the cofactor, and the proofs tie both interpolations to the same scalars. A test adds a torsion component with a valid proof.

Faulty dealers can bias the distribution of a group key, as in any Pedersen key generation. They do so before any coin's ID exists, which hashes a block of the new epoch.

## One value per draw

Bias needs no broken cryptography if a member can see a value and then get the draw another one.

| Way to a second value | Rule |
|---|---|
| Seeing the coin of a block, and then preventing its certificate | Shares leave only after the certificate |
| Withholding the proof until a timeout | A draw has none. Followers submit the proof after 200 ms, so the leader that omits it is suspected |
| Withholding it until the key changes, or until the service moves | The handover or handoff waits, and later draws get no coin meanwhile |
| Choosing among the coins of several blocks | The slot stores its one coin. Using the newest coin for all earlier draws would save proofs, and allow exactly this |
| A restore | It cannot be prevented, because the old key is gone. `ssc_reassigned_draws_total` counts it |

The first version applied proofs before the moves of a block. A handoff reads invocations from the state tree, so it found a slot that the same block had already completed, and the replica panicked. The execution
test, the simulator and the end-to-end test each showed that. Proofs are now applied after the moves, like responses.

## Measurements

One group of 4 from `ssc dev`, a `quick` build, on a shared 32-core AMD EPYC virtual machine at a load average of 145. Block counts are the differences between the heights in `ssc call --json`, for the method `draw`
of `external-service`. CPU time was not measured: a member creates one share per coin, and verifies 2f + 1.

| Case | Blocks |
|---|---|
| An update with one draw on an idle group, six runs | 2 each |
| 200 draws in a row, three runs | 201 each, in 5.0 to 5.9 s |
| 100 draws in a row beside about 1,100 external calls/s, three runs | 118, 115, 111 |

Three planted faults fail in simulator seeds 0, 0 and 1: a share before the certificate, a handover and a handoff with a pending coin.
