# Stalled downloads behind a trusted proxy keep the memory of their address

- **Found by:** the model tester "ember". It is a regression of 675a20a6.
- **Symptom:** with `--trusted-proxy`, 250 downloads with one `X-Forwarded-For` stop reading. Further downloads of that address stall for up to 30 timeouts instead of one.
- **Cause:** the write timeout called `is_memory_scarce` for the peer, which is the proxy, but bodies are charged to the forwarded address.
- **Fix:** a connection records the client address of its latest request, and the write timeout checks that address.
- **Test:** `stalled_response_is_closed_if_its_forwarded_address_is_short_of_memory` in `crates/ssc-gateway/src/server.rs`.
