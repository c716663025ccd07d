# warden-10: retired groups keep their share of the credits

**Found by** a model, as the tester "warden".

**Symptom.** With `callee_credit_count = 240` and 2 groups, a caller got 96 open calls. After two groups were added and retired, it got 48.

**Cause.** `Credits::new` divided each budget by the number of all groups, and only a growth recomputed the windows.

**Fix.** The call counts are divided among the groups that are not retired, and every registry record recomputes the windows.

**Open.** The byte budgets still count retired groups, which matters from the fifth group on. A destination derives its disk reservation and its grants from
that divisor, and a source infers the capacity of the destination from a grant. Two groups with different divisors, because one has version 4 or has yet to learn of the
retirement, would disagree about both. No attempt was made to send the divisor with the grant.

**Tests.** `retired_group_has_no_share_of_the_call_credits` gets 64 instead of 96 without the fix. `retired_groups_have_no_share_of_the_byte_credits` is the expected failure.

**Cost.** It changes execution results, so it is part of version 5.
