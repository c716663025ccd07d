# kiosk-5: after a replacing import, all subscribers of a gateway polled without a delay

**Found by** a model, as the tester "kiosk". With 5,000 to 10,000 subscribers, the gateway stayed busy for 5 to over 22 s after five of seven imports that lowered the service ID.

**Cause.** The shared event log only advanced to a greater generation, but since the fix of clients-13 an import has a random ID. Each lease of a smaller one ended at once.

**Fix.** A grant with another service ID replaces the log. No attempt failed.

**Test.** `grant_of_another_service_id_ends_only_the_earlier_leases` fails without the fix.

**Cost.** A late grant of the earlier service makes the subscribers renew once more.
