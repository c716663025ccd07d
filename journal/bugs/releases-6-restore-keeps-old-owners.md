# releases-6: after a restore, keys outside the inventory own namespaces

**Found by** a model, as the tester "releases".

**Symptom.** A key of the old cluster deleted a service in the restored one, although the manual says that the owners come from the inventory.

**Cause.** A namespace that the inventory did not list kept its owners. The manual had lost that qualification.

**Fix.** Such a namespace has no owner, and `ssc cluster init` and `deal` name it in a warning. Restoring the qualification was rejected: an operator who
restores after a leak must not depend on listing each namespace. `--local`, which has no inventory, still keeps the owners.

**Test.** `restored_cluster_has_only_the_owners_of_its_inventory`.

**Cost.** The controllers and workers of such a namespace lapse until `ssc registry set-namespace` names their grantor again.
