# outside-3: a timeout on a large join exhausts the fuel

**Found by** a model, as the tester "outside".

**Symptom.** `select(join_all(4,000 calls), sleep(500))` failed with `OutOfFuel` in its timeout branch.

**Cause.** Each dropped handle scanned all registered ones.

**Fix.** A drop records its handle, and one pass before the suspension removes all of them. The first version caused [vault-1](vault-1-closed-handles-exhaust-memory.md).

**Test.** `timeout_drops_a_large_join_within_its_fuel`, with 8,000 calls.

**Cost.** A deployed module keeps the bug until it is rebuilt.
