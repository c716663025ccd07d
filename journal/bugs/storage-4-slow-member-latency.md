# storage-4: One slow disk slows the whole group if it is the leader's, and that leader stays for 37 s or more

**Found by** a model, as the tester "storage".

- **Symptom:** with a disk of 20 MB/s on the leader alone, small updates took 1 to 3 s instead of 10 ms, and that leader stayed for a minute.
- **Cause:** a certificate needs the header of the leader, so its disk paces the group. Its resignation measured only the rounds of the event
  loop, which do not include slow writes.
- **Fix:** a leader resigns if, in 6 of 8 intervals of 500 ms or more, it waited half of the time for a disk that limits its batches, while 2f + 1
  peers reported fast disks. Disks that are slow alike change no view.
- **Test:** `a_leader_with_a_slow_disk_resigns_unless_a_peer_is_as_slow` in `crates/ssc-replica/src/replica/tests/catch_up.rs`.
- **Cost:** one orderly view change, after 3 s or more of slow blocks.
