# The history checker

## Problem

Every benchmark run has to be checked against P1 to P5, at 10 million operations and more, with 7 calls per update on
average. The services on the measured path must stay lean, and their state must stay bounded, because the preloaded data
is to be overwritten and disk use is to stay flat.

## Options

| Option | Why not, or why |
|---|---|
| A linearizability search (Knossos, Porcupine) | Exponential in the concurrency, and a hot room has thousands of open calls. Not built. |
| Append-only logs in the services, read back in full | The state grows with the run, the preload is never overwritten, and the audit reads every delivery again. Not built. |
| **Sequence numbers and a checksum per service** | One more get and put per update. Replies give the execution order, so nothing is searched, and the audit is one read per service. |

The numbers between the initial and the final audit must be exactly the acknowledged ones. The count alone misses a
duplicate that replaces a lost update, so the checksum covers each ID with its number. It does not cover the stored
data. For that an ID determines its payload, every read is verified, and the audit reads data back.

The services do not deduplicate by ID, which would hide the platform's duplicates. `check/tests.rs` plants each kind of
violation in a correct history.

## Unknown outcomes

A decline is no proof, so a declined update is unknown, and each unknown update can explain one extra execution. That is
sound, but it blinds the checker in the runs that matter most: one restart of all processes at 900 operations/s left 692
updates declined. The generator therefore looks each one up after its expiry. The same run then has no unknown update.

## What was wrong at first

- The read-back follows the final audit, so it may show an unanswered update that ran in between. The checker would
  have called that a lost update.
- `SIGSTOP` is asynchronous. On a host with a load of 110, a "paused" replica still executed a call. The check that a
  group without quorum commits nothing now starts 250 ms after the fault.
- Recovery time was "not observed" for four of five faults, because operations in progress at the next fault counted
  against the previous one.
