# outside-8: Under an address space limit of 32 GiB, the fourth module stops every replica

**Found by** a model, as the tester "outside".

- **Symptom:** under `ulimit -v` of 32 GiB, all replicas exited at the fourth module with "mmap failed to reserve".
- **Cause:** each instance reserves 4 GiB for each of its two memories, so that guests need no bounds checks, and nothing checked `RLIMIT_AS`.
- **Fix:** a replica raises its soft limit, and refuses a hard one at the start. The protocol keeps thousands of small modules loaded, so no
  practical limit is safe. Smaller reservations would need a bounds check at each memory access.
- **Test:** `replica_refuses_a_limit_under_which_it_could_crash_later` in `crates/ssc-cli/tests/end_to_end/resource_limits.rs`.
- **Cost:** a deployment with such a limit and few modules has to remove the limit.
