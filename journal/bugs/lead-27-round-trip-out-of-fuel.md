# lead-27: an argument passes an upgrade if its round trip runs out of fuel

**Found by** a model, by reading.

**Symptom.** The upgrade was accepted without a comparison of how both modules read a pending timer.

**Cause.** `is_converted` treated the failure like a module without that query.

**Fix.** It refuses the upgrade, as when the decoding runs out of fuel.

**Test.** `round_trip_that_runs_out_of_fuel_refuses_the_upgrade` in `ssc-execution`.

**Cost.** Such an upgrade waits for the timer, or needs `--force`.
