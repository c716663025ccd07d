# history-5: invocations that sleep in a loop starve their service

**Found by** a model, as the tester "history".

**Symptom.** With 10,000 jobs that looped over `sleep(10)`, an update, a pause and a forced deletion each timed out.

The cause, fix, tests and cost are those of [execution-2](execution-2-resumptions-starve-their-service.md).
