# deploy-8: a rollout stops the other services of the group for 3 s

**Found by** a model, as the tester "deploy".

**Symptom.** An update waited for most of a rollout to 130 services.

**Cause.** Each upgrade decodes stored values for up to 300 million fuel, and a rollout kept 128 of them in progress.

**Fix.** An upgrade takes one more of the 128 permits per 16 KiB of its service, so large services go one at a time.

**Test.** `fewer_upgrades_of_large_services_are_in_progress`.

**Cost.** A rollout takes one round trip per large service. Separate concurrent deployments are not paced.
