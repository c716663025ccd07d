# schema-1: An upgrade is accepted although a pending timer no longer decodes

**Found by** a model, as the tester "schema".

**Symptom.** After 4,000 timers of another variant, a timer with a renamed variant of an inner enum was not decoded, and was lost.

**Cause.** The first fix of [rollout-9](rollout-9-timer-scan-stalls-group.md) decoded a sample of the opaque arguments. It took names for data
once a position had 512 values.

**Fix.** That fix is undone. Each argument is decoded unless its types prove that it is read, and exhausted fuel refuses the upgrade.

**Test.** `last_of_many_opaque_timers_is_decoded`, `large_arguments_are_decoded_after_the_request_has_expired`.

**Cost.** rollout-9 needed another fix.
