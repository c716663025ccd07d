# warden-10: retired groups keep their share of the credits

**Found by** a model, as the tester "warden".

**Symptom.** With `callee_credit_count = 240` and 2 groups, a caller got 96 open calls. After two groups were added and retired, it got 48.

**Cause.** `Credits::new` divided each budget by the number of all groups, and only a growth recomputed the windows.

**Fix.** The call counts are divided among the groups that are not retired, and every registry record recomputes the windows.

The byte budgets follow once version 5 is activated. A destination derives its disk reservation from the same divisor, and one of version 4 would reserve too little for good. One that has yet to learn of a retirement still reserves
the windows of the retired groups, which cover the larger ones of the others. Around the activation, and for an unsettled move, a window can briefly exceed its reservation, as after raising `group_credit_bytes`. On full disks the excess then waits in its stream.

**Tests.** `retired_group_has_no_share_of_the_call_credits` gets 64 instead of 96 without the fix. `retired_groups_have_no_share_of_the_byte_credits` was the expected failure.

**Cost.** It changes execution results, so it is part of version 5.
