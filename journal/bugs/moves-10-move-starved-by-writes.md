# moves-10: The move of a service that writes fast neither finishes nor fails

**Found by** a model, as the tester "moves".

**Symptom.** The move of a service that overwrote 40 to 56 MB/s had not ended after 45 s, although the destination kept up.

**Cause.** Mirrored writes filled the window of the pages, so no page was sent, and nothing failed below 64 MiB. Two more states had no end: a complete copy whose
writes always left over 2 MiB unconfirmed, and a cursor behind a service that appends faster than the copy.

**Fix.** One page may always be unconfirmed. A move fails with its cause once 128 MiB of writes have followed the copy without a chance for the handoff, or once its pages
exceed four times the offered size and 64 MiB.

**The throttle.** With that fix, a service that always wrote more than 2 MiB per round trip, or faster than the destination stored it, could not move. On an overloaded host, the tester's script ended with "group 1 is over 67108864 bytes
behind the writes" in 7 of 7 runs. Now a backlog of 8 MiB, or one of 2 MiB that alone prevents the handoff, limits the writes to half of what the destination confirms.

| Option | Assessment |
|---|---|
| Pause the service until its backlog is gone | After one burst, a service with few writes would stand still for the whole transfer |
| A fixed window | The same, and an outage of the destination would stop the service |
| Pause all services of the batch | One writer would delay up to 1,023 neighbours |
| **Credit from receipts; pause the larger writers of a block that exceeds it** | Chosen. No service waits beyond a timeout after the last receipt |

The tester "trowel" found that the writes during an outage of the destination then counted as a debt, which stopped a light writer for 16.5 s (trowel-4). The limit now follows the backlog while no receipt comes.
At 5 Mbit/s, receipts came less often than the timeout of 1 s (trowel-6), so it now is twice their longest interval, up to 10 s. One page per round trip left the copy 4% of the link (trowel-7), so it now gets a third of the receipts.

**Tests.** `move_of_a_service_that_writes_over_two_mib_per_round_trip_finishes` was the expected failure. Also `writer_moves_over_a_slow_link_of_which_the_copy_gets_a_share`, `random_writers_that_outpace_the_destination_move_and_delay_no_light_neighbour`, `throttled_writer_resumes_once_the_receipts_have_stopped`
and `move_of_a_service_that_grows_faster_than_its_copy_fails`.

**Cost.** The updates of a throttled service wait, and beyond 500 ms further ones get `ServiceOverloaded`. Its queries do not wait. A move still fails if the receipts stop for as long as the service takes to write 64 MiB.
