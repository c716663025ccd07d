# moves-12: A service that is created from a pinned module during a growth loses its type, which blocks rollouts

**Status.** Open. No fix has been tried. [service_type_lost_in_growth.py](../known-bugs/moves/service_type_lost_in_growth.py) is expected to fail.

**Found by** a model, as the tester "moves". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer. **Promises:** O16, O12, S23.
- **Steps:** Pin a module that no service runs. During the copy of the last order of `ssc cluster grow`, create a service from it in those slots.
- **Expected:** `service_type` stays `Probe`. **Got:** It is empty, and `ssc deploy --prefix` fails with "different types".
- **Runs:** 2 of 2. **Control** (created before the growth): passes.
- **Cause:** Pinned modules are sent at the start of the batch (`moving/source.rs:232`), without a schema, which exists only from the first
  deployment on (`management/moving.rs:51`). The handoff does not send them again (`moving/handoff.rs:83`).
