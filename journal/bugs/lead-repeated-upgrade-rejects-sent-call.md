# A repeated upgrade in a restored cluster reports a sent call as not sent

**Found by** a model, in an execution test for a [lead](../leads.md).

**Symptom.** A backup held an upgrade that waited for its drain. In the restored cluster, the operator repeated the command. An external call that followed from `#[post_upgrade]` got `Rejected`, although the old cluster may have run the same upgrade.

**Cause.** Equal commands share one pending upgrade, and take turns to run its steps. `post_upgrade` had the [lineage](courier-3-restored-call-rejected.md) of the command that ran the last step.
The lead had suspected a stale `task_lineage` of an unrelated task. That is wrong: the command stays a task, and `run_turn` sets the lineage for each of its steps.

**Fix.** `run_deployment` gives `post_upgrade` no lineage if another command waits for a pending upgrade of the service. A lineage in the record of the upgrade would be exact, but needs a format change, and a move would have to carry it.

**Test.** `upgrade_of_the_backup_gets_no_rejection_whichever_command_ends_its_drain`. Without the fix, the case without a repeated command passes, and the one with it fails. It was not run on real processes.

**Cost.** In a restored cluster, the work of such an upgrade gets `Failed` for unsent calls even if all its commands are new.
