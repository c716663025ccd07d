# outside-8: Under an address space limit of 32 GiB, the fourth module stops every replica

**Status.** Open. No fix has been tried. [address_space_limit.py](../known-bugs/outside/address_space_limit.py) is expected to fail.

**Found by** a model, as the tester "outside". This is its report; the cause comes from reading the code of that time.

- Kind: crash. Promise: C19 ("no valid module makes execution fail").
  After bytecodealliance/wasmtime#1501.
- Steps: run the replicas under `ulimit -v` or `LimitAS=` of 32 GiB, and deploy copies of the counter with distinct digests.
- Expected: they deploy, or the replica refuses the limit at its start. No page in docs/ names the requirement.
- Got: all 4 replicas exit at the fourth module with "mmap failed to reserve 0x104000000 bytes". 3 of 3.
- Control: without the limit all 6 deploy.
- Cause: each instance has two memories with Wasmtime's default reservation of 4 GiB (crates/ssc-runtime/src/runtime.rs:102),
  and nothing checks `RLIMIT_AS`.
