# storage-2: A member that was down for 8 s never catches up, because its repeated fetches fill its link

**Found by** a model, as the tester "storage".

- **Symptom:** on an inbound link of 7 MB/s under writes of 2 MB/s, a member that had missed 16 MB received 1.2 GB in 180 s, and still lagged.
- **Cause:** each block of the window was requested again after a fixed timeout, while its answer was still in the queue of the link. The
  copies kept that queue longer than the timeout. Proposals that overtook their batches caused further copies.
- **Fix:** requests for batches and for blocks time out after twice the latency with which f + 1 peers have recently answered, so f faulty
  peers cannot lengthen the timeout. A request to a peer that disconnects is repeated at once. A replica that catches up requests no batch
  of an uncertified block. The requested size starts at 256 KiB, and grows only while answers take less than 1 s.
- **Failed attempt:** with a minimum of 4 MiB, the queue of a link of 200 kB/s still exceeded the longest timeout.
- **Test:** `a_member_on_a_slow_link_catches_up_with_the_spare_bandwidth` in `crates/ssc-replica/src/replica/tests/catch_up.rs`. In the script, the member serves after 43 MB.
- **Cost:** on a congested link, a silent peer delays the window for twice the latency instead of 150 ms, once per penalty.
