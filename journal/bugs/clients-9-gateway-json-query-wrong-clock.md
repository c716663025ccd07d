# clients-9: The JSON queries of a gateway with a wrong clock never recover

**Found by** a model, as the tester "clients".

**Symptom.** A gateway with a wrong clock answered every JSON query with `expired` or `unknown`.

**Cause.** The route had its own loop, which followed moves but never corrected the clock.

**Fix.** It calls `Client::relay_query`, which shares the loop of `query`.

**Test.** `device_and_relayed_query_recover_from_a_wrong_clock` in `ssc-cli`.
It fails if `relay_query` does not correct the clock. It calls that function, and no test gives a gateway process a wrong clock.

**Cost.** A JSON query that is still `expired` or `moved` at its end gets 504. No attempt failed.
