# auger-1: After one wait for a table, a sync that stays a checkpoint behind fetches no further table

**Found by** a model, as the tester "auger". The second fix of [storage-7](storage-7-endless-sync.md) had caused it.

**Symptom.** Over a round trip of 100 ms without a bandwidth limit, a wiped member fetched only as much as the clients wrote. It still lacked 113 MB after 280 s.

**Cause.** After a wait for a table, the sync requested no other one until it had reached the newest checkpoint. If its steps take longer than the interval of
the checkpoints, it keeps up with a constant lag, and never gets there.

**Fix.** A sync withholds a request only while that saves credit of `max_bytes_per_s`. The capacity that a link does not use is lost, so without that setting
the order of the requests alone prefers the urgent parts. [auger-2](auger-2-distance-counts-as-a-queue.md) has the measurements.

| Other option | Why not |
|---|---|
| End the rule when the lag is back at its former value | A lag that has risen for another reason stays too. Not tried |
| Never withhold | With `max_bytes_per_s` at 11 kB/s, the 400 keys of storage-7 take over 400 s instead of 66 to 130 s |
| Also withhold from a peer whose responses are queued | No gain, and one case of the measurement no longer finished |

**Test.** `sync_finishes_over_random_round_trips_rates_and_sizes` fails in seed 29 with only this change undone. The member of the script serves after 8 s, with both fixes.

**Cost.** On a saturated short link, a sync may fetch chunks of a table that the next merge replaces.
