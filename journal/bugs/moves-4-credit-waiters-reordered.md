# moves-4: Moving a caller reorders its invocations that wait for credit

**Found by** a model, as the tester "moves".

**Symptom.** Four invocations waited for credit in another order than they had started. After a move of their service, their calls ran as 4, 3, 2, 1.

**Cause.** The destination numbered the waits in the order of the invocation IDs. So it did with sleeps of equal due time, and with queued resumptions.

**Fix.** The destination renumbers all timers, sleeps and waits of a batch in the order of their previous numbers. The source lists runnable invocations in the order of its queue.

**Test.** `credit_waiters_of_a_moved_caller_keep_their_order` in `ssc-execution`.

**Cost.** One sort per handoff. No attempt failed.
