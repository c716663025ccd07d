# ci-14: new seeds of the simulator raised false alarms

**Found by** a model, in the seeds from 100,000, and in 120 seeds of the growth.

| Seeds | Alarm | Cause | Change |
|---|---|---|---|
| 100260, 100315 | A replica stopped with "the cluster file differs" | That replica was the fuzzer. It had forged its own genesis, and its peers said so | An adversary may exit with `OtherGenesis`, as with `AbandonedHistory`. An honest replica still may not |
| 100680 | The operations after a clock fault took 39 s | A move of 44 kB advanced steadily, in pages of about 1 kB over a slow network | The limit of 30 s holds for each operation, and for each interval in which a move copies nothing |
| 75 of the growth | The checker panicked | It measured a stream between two permanent services, and the cluster had one | It skips that measurement then |

**Test.** These seeds pass. **Cost.** A move that advances slowly is now bounded only by the 120 s of each step.
