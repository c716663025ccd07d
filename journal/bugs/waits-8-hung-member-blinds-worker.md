# One hung member kept a worker from leasing for 6 s

**Found by** the model tester "waits".

**Symptom.** With one member of 4 stopped, 3 to 8 of 32 calls with a timeout of 3.5 s were `Rejected`, because no worker leased them.

**Cause.** A worker's wait for calls was pending at one member. That member is rightly silent for up to 5 s, so the client's timeout was 6 s.

**Fix.** The client sends the same signed wait to f + 1 members at once. Shorter waits would have made more blocks in an idle group, and only narrowed the window.

**Test.** `wait_of_a_worker_is_answered_without_a_timeout_although_f_members_hang` times out without the fix.

**Cost.** Each wait is verified and ordered f + 1 times. The state still has one poll for it.
