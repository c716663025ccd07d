# services-26: a renamed field of a timer argument reads as its default

**Found by** a model, as the tester "services".

**Symptom.** A timer refunded 0 instead of 2,500.

**Cause.** The SDK skips unknown fields from a service, and the check called as one.

**Fix.** The check of [services-18](services-18-timer-check-passes-without-fuel.md) calls as a client. It also refuses a
parameter name at another position, and an argument that lacks the structure of the new format, such as a rounded float.

**Test.** `timer_that_the_new_module_would_lose_or_misread_refuses_the_upgrade`.

**Cost.** Removing a field that a pending argument has needs `--force`.
