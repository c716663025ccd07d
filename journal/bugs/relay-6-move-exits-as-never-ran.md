# relay-6: `ssc service move` exits with 4 for a move that finishes

**Found by** a model, as the tester "relay".

**Symptom.** With a short `--timeout-s` and a stalling source, the command reported that its request never ran, and the service then arrived.

**Cause.** `Client::run_move` returned the `Expired` of a poll, and the exit code described that poll instead of the move.

**Fix.** An expired poll is repeated. Any other error of a poll exits with 6.

**Tests.** `move_is_polled_again_after_an_expired_poll` in `ssc-client`, and `failed_poll_of_a_started_move_is_an_unknown_outcome` in `ssc-cli`.

**Cost.** None. No attempt failed.
