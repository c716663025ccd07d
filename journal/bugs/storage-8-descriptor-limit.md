# storage-8: Idle connections crash replicas under a low descriptor limit

**Found by** a model, as the tester "storage".

- **Symptom:** under `ulimit -n 256`, 300 idle connections made replicas exit with "Too many open files".
- **Cause:** a low limit reduced only the number of clients. It left 256 handshakes, 512 tables and at least 64 clients.
- **Fix:** tables, backup pins, handshakes and clients each get a share of the limit, beside 128 descriptors for the log and for jobs. A limit
  that leaves fewer than 16 clients, which is one below about 320, is refused at the start.
- **Test:** `replica_refuses_a_limit_under_which_it_could_crash_later` in `crates/ssc-cli/tests/end_to_end/resource_limits.rs`, and
  `shares_fit_each_descriptor_limit_that_is_accepted` in `crates/ssc-node/src/resource_limits.rs`.
- **Cost:** below 2,048 descriptors, fewer tables stay open and fewer handshakes run at once.
