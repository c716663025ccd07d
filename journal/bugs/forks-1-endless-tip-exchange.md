# forks-1: one extra history tip started an endless exchange, and nothing bounded a flood of tips

**Found by** a model, in the review of the fork check, and by `replica_survives_any_messages`, which never ended.

**Symptom.** After one unexpected `HistoryTip`, two members restarted their exchange of tips for ever.

**Cause.** One message was both the request to repeat the exchange and the answer. Each side took the answer for a new request.

**Fix.** Only a `TipRequest` restarts the exchange, and each side then sends one `HistoryTip`. Each member has a budget of 64 restarts per second,
with a burst of 16, which outlives its connections. Above it the connection closes. A repeated report of a fork has no effect.

**Test.** `an_unexpected_tip_starts_no_endless_exchange` and `a_flood_of_tip_requests_closes_only_the_connection_of_its_sender` in
`ssc-replica`. Each failed without its part of the fix.

**Cost.** A new message. No attempt failed.
