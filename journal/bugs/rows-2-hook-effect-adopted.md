# rows-2: a hook that drops a call makes replicas diverge

**Found by** a model tester, on real processes of version 4 with four threads.

**Symptom.** Once a service's `#[authorize]` hook calls `discard_refusal`, the group certifies nothing more, and stays down after a restart.

**Cause.** The serial execution ran the hook of an update as a transaction of its own, and dropped its effects. A worker ran the hook and the method in one, and checked a list of effects that lacked the count of discarded refusals. So an adopted result raised `one_way_failure_count`, and a serial run did not.

**Fix.** A worker's hook has its own transaction too. Only its cost, and whether it has read the block, leave it, so a new effect needs no entry in a list.

**Test.** `all_imports` finds which imports a query may call by trying each, and then uses them in hooks. It fails with the planted fault `adoption-of-hook-effects`.

**Cost.** One more empty transaction state per hook on a worker.
