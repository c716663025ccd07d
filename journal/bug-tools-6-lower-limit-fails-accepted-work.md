# tools-6: Lowering `service_storage_bytes` fails started invocations halfway and loses pending timers

**Status.** Open. No fix has been tried. [lower_limit_fails_accepted_work.py](../known-bugs/tools/lower_limit_fails_accepted_work.py) is expected to fail.

**Found by** a model, as the tester "tools". This is its report; the cause comes from reading the code of that time.

- **Kind:** loss of accepted work. **Promise:** O34 ("A lower limit refuses new work"); docs/limits.md ("new invocations fail before started ones do").
- **Steps:** A service uses 400 KB, awaits a call and has a timer. Run `registry set-limits service_storage_bytes=300000`, and let the callee reply.
- **Expected:** The started invocation and the timer finish, and only new updates are refused.
- **Got:** The callee has run, the invocation ends with `StorageFull` after a commit for 249 bytes, and the timer is consumed without an effect.
- **Runs:** 2 of 2. **Control** (default limit): passes.
- **Cause:** `check_limit` (`ssc-execution/src/capacity.rs`) gives started work an eighth above the *limit*, which is no headroom if the usage is already higher.
  The timer part shares its cause with execution-7. By the code, `group_storage_bytes`, `max_suspended_bytes` and `max_await_count` do the same.
