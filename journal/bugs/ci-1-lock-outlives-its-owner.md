# ci-1: a new data directory cannot be locked

**Found by** a model that ran the suite four times on a busy machine.

**Symptom.** `key_file_is_read_after_the_earlier_process_has_exited` failed once with "another process has locked it", for a directory
that only its own process had opened.

**Cause.** `flock` belongs to the open file description, and the lock was ended by closing the descriptor. A child that another thread
has forked shares that description until its `exec`, so the lock outlived its owner. Any process that reopens a directory while it
starts replicas had the same race.

**Fix.** `LockedFile` unlocks explicitly when it is dropped, which ends the lock for all copies of the descriptor. Every lock that is taken
without waiting uses it: data directories, staged keys, the transcript of a key generation, and `ssc dev`.

**Test.** `descriptor_of_a_forked_child_does_not_keep_the_lock` in `ssc-store` keeps a duplicate of the descriptor, and failed with the same
message. The original race was not reproduced.

**Cost.** One system call per lock. No attempt failed.
