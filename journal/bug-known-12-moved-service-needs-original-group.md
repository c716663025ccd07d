# known-12: A new client cannot reach a moved service while its original group has no quorum

**Status.** Open. No safe fix in the clients alone exists. [moved_service_needs_original_group.py](../known-bugs/known/moved_service_needs_original_group.py) is expected to fail.

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** hang. **Promise:** P5, B5, B10 (W11).
- **Steps:** Move a service from group 0 to 1, and update it there. Kill two members of group 0. Run `ssc query`.
- **Expected:** A reply from group 1, of which all members serve.
- **Got:** Exit 6 after 30 s. Every CLI command is a new client.
- **Runs:** 2 of 2. **Control** (a service whose name hashes to group 1): passes, 1 of 1.
- **Cause:** crates/ssc-client/src/client/routing.rs:26-40 learns a route only from the group that it asked.
- **Documented:** docs/moving.md:22.

**Why the clients cannot fix it.** A client could ask all other groups which one hosts the name. But a new client sees the same certificates whether
the service has moved there, or that group is compromised and only claims so while the first group is down or cut off. It would accept forged replies for
any service, against the [threat model](../docs/operations.md#threat-model): 2f + 1 members cannot sign for another group. So that search was not built.

**What a fix needs.** Evidence that the first group has signed. The destination would have to keep a certified statement of each handoff, with the
whole chain after several moves, and serve it to clients, which both verifiers would have to check across epochs. That change of the protocol has not been tried.
