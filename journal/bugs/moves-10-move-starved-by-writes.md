# moves-10: The move of a service that writes fast neither finishes nor fails

**Found by** a model, as the tester "moves".

**Symptom.** The move of a service that overwrote 40 to 56 MB/s had not ended after 45 s, although the destination kept up.

**Cause.** Mirrored writes filled the window of the pages, so no page was sent, and nothing failed below 64 MiB. Two more states had no end: a complete copy whose
writes always left over 2 MiB unconfirmed, and a cursor behind a service that appends faster than the copy.

**Fix.** One page may always be unconfirmed. A move fails with its cause once 128 MiB of writes have followed the copy without a chance for the handoff, or once its pages
exceed four times the offered size and 64 MiB.

**Test.** `move_of_services_that_write_fast_finishes_or_fails` and `move_of_a_service_that_grows_faster_than_its_copy_fails` in `ssc-execution`.

**Cost.** A service that always writes more than 2 MiB per round trip between the groups cannot move until it writes less. No attempt failed.

**On an overloaded host.** The tester's script allows 45 s. It failed once at a load average of 110 on 32 cores, and in 2 of 3 repetitions at 90 to 170.
Seven runs without that limit, at 140 to 330, all ended after 38 to 113 s with "group 1 is over 67108864 bytes behind the writes", and the service kept answering.
The destination is then slower than the writes. Each page waits behind the growing backlog of mirrored writes, so the copy slows to one page per round trip until
that backlog reaches 64 MiB. This is the documented result, and nothing was changed.
