# evolve-2: A repeated deployment runs `#[post_upgrade]` again

**Found by** a model, as the tester "evolve". Version 2 has it too.

**Symptom.** A second `ssc deploy` of a module that converts euros to cents turned 700 into 70000.

**Cause.** `upgrade_service` ran that method also for the deployed module. Only a rollout skipped such a service.

**Fix.** A deployment of the deployed module succeeds without it. With an argument, it is refused unless it is forced.

**Test.** `deployed_module_repeats_post_upgrade_only_if_it_is_forced_with_an_argument`.

**Cost.** Passing a new argument to the deployed module needs `--force`, as in the audit. Such a deployment without one ends no subscription.
