# migrate-5: a host that has missed `--cancel` sends no report

**Status.** Open.

Found by a model, as the tester "migrate". In the next migration, that host printed `unchanged`, and the others failed after their timeout. Nothing is lost.

**Cause.** Its receipts say that all peers have its report, so it contacts none.

Ignoring receipts would make each repeated run wait for peers that have finished. The error now names this cause, and `--cancel` on that host ends it.
There is no fix and no test.
