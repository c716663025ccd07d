# access-6: the replacement of an owner key silently revokes all workers

**Found by** a model, as the tester "access".

**Symptom.** After the documented replacement of an owner, external calls were no longer sent.

**Cause.** A worker, like a controller, is valid only while its grantor owns the namespace. That rule stays, because a leaked owner key must leave no worker behind that can forge results.

**Options.**

| Option | Result |
|---|---|
| A warning, and a sentence in the manual | The first fix. The warning came with the update, and also for an owner without grants |
| Pass the grants to the remaining owners | A leaked key would leave its workers behind by default |
| Refuse every removal without an option | The option would become a habit, and nobody would learn which grants are left |
| Ask all groups for the grants of that key | Chosen |

**Fix.** `ssc registry set-namespace` removes an owner only if all groups certify that no controller or worker depends on it, also with `--dry-run` and `--propose`. Otherwise it refuses before it signs, and names the services.
`--revoke-grants` omits the check, so neither an outage nor further grants of a leaked key delay its removal. The inspection `ListGrants` gives only names, and only to an operator or, since [mallet-5](mallet-5-proposal-needs-operator-key.md), an owner.

**Tests.** `owner_with_grants_is_removed_only_on_request` and `operator_lists_exactly_the_services_whose_grants_lapse_with_an_owner`.

**Cost.** One read per 256 services of the namespace. Without `--revoke-grants`, a removal needs one of those keys, and all groups in version 5.

**Limits.** A grant that is added between the last check and the update lapses; [`ssc registry submit` repeats it](caliper-3-submitted-proposal-revokes-grants.md). So do the grants of an owner that the inventory of a restore omits, which the restore procedure says.
