# outside-4: A full pipe on standard error hangs a replica, and SIGTERM does not end it

**Found by** a model, as the tester "outside".

- **Symptom:** with a full pipe on standard error, the next log line hung a replica, and SIGTERM did not end it.
- **Cause:** the event loop, the signal thread and the supervisor wrote their logs synchronously.
- **Fix:** all lines, including panics and those that the supervisor forwards, pass through a queue of 16,384 lines to one thread. Further
  lines are dropped and counted. At its end a node waits 1 s for that queue, and exits 3 s later even if its last output blocks.
- **Test:** `node_serves_and_exits_while_its_standard_error_is_full` in `crates/ssc-cli/tests/end_to_end/resource_limits.rs`.
- **Cost:** a stalled reader or SIGKILL can lose log lines.
