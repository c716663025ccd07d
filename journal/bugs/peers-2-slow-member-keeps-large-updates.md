# peers-2: One follower with a slow uplink keeps getting large updates

**Found by** a model, as the tester "peers".

- **Symptom:** a quarter of the updates of 1 MB took 10 or 20 s, or expired, while small ones were fast.
- **Cause:** small requests overtake paced ones, so the member kept replying, and the client never took it for silent.
- **Fix:** only a reply to a large request counts against the timeout of a large request. After such a timeout, the client tries another member at once, and prefers
  the others for large requests for 60 s.
- **Test:** `member_that_answers_only_small_requests_stops_getting_large_ones` in `crates/ssc-client/tests/retries.rs`.
- **Limit:** each client still waits once per minute for that member. The member does not report the cause itself.
