# storage-8: Idle connections crash replicas under a low descriptor limit

**Status.** Open. No fix has been tried. [descriptor_limit.py](../known-bugs/storage/descriptor_limit.py) is expected to fail.

**Found by** a model, as the tester "storage". This is its report; the cause comes from reading the code of that time.

- **Kind:** crash. **Promise:** C18 (the closest one; no page names a minimum limit).
- **Steps:** run under `ulimit -n 256`, with writes. Open 300 TCP connections to each replica, and send nothing.
- **Expected:** the replicas limit the connections, or refuse to start.
- **Got:** 2 or 3 of 4 exit with "cannot create spare-...: Too many open files".
- **Runs:** 3 of 3. **Controls:** passes without the connections, and with a limit of 1,024. The generated systemd units set 1,048,576.
- **Cause:** a low limit reduces only `max_client_count`, and leaves 256 handshakes and 512 tables (ssc-node/src/node.rs:125-127).
