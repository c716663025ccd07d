# outside-7: a reply with the one key "Err" is reported as an error

**Found by** a model, as the tester "outside".

**Symptom.** An update returned a map whose only key was the user's text "Err". It committed, and `ssc call` exited with 3.

**Cause.** The outcome has no flag, so clients take the first bytes of a reply for it.

**Fix.** The SDK encodes any other reply that starts with those bytes with a longer head of the key. Every decoder reads the same value. A flag in the outcome would have changed a released encoding.

**Test.** `reply_with_the_key_err_is_no_error_unless_it_is_a_result`.

**Cost.** One comparison per reply. A deployed module keeps the bug until it is rebuilt.
