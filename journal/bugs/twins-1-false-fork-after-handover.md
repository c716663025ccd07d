# twins-1: an honest member counted as forked after a handover

**Found by** a model, as the tester "twins".

**Symptom.** Two leaders failed at the handover block, and a later view certified its child. The second leader returned with a lock on a
sibling of that block. Its peers ignored it, so three healthy members of four stayed down.

**Cause.** A lock of a later view at no greater height contradicts a block only if that block has its own certificate. The check also
applied it to the handover block, which only a descendant's certificate covered.

**Fix.** Only certificates that cannot both exist with at most f faults show a fork: two certified blocks at one height, a lower
certified block of a later view, or a prepare certificate against a block's own certificate in the same epoch. The last case stays,
because a group that adopted such a lock after a rollback could not propose again.

**Tests.** `a_lock_on_a_sibling_of_the_handover_block_is_no_fork`. The model check verifies the rule for locks, and finds the false
verdict with the old one. The simulator fails any seed in which one honest replica reports another as forked.

**Cost.** None. No attempt failed.
