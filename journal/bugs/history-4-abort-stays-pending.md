# history-4: An abort that is answered as overloaded stays pending for ever

**Found by** a model, as the tester "history".

**Symptom.** After `Unknown(Overloaded)`, an abort stayed `pending` for ever, and each resubmission timed out.

**Cause.** That answer left the record of the request.

**Fix.** It withdraws the request, as all other overloaded answers do.

**Test.** `abort_that_is_answered_as_overloaded_can_be_sent_again` in `ssc-execution`.

**Cost.** None.
