# relay-7: Each read of a moved service leaks memory in Node if the reads share one `signal`

**Found by** a model, as the tester "relay". The check of a slow read's route caused it.

**Symptom.** In Node 20, about 57 bytes per finished read stayed in the heap.

**Cause.** `runRead` called `AbortSignal.any` per read, and Node 20 keeps an entry for each result in the source signal.

**Fix.** The read adds a listener and removes it at its end. The exchange of a subscription then listens to the caller's signal itself, until it closes.

**Test.** "a finished read leaves nothing in its signal, which still ends a subscription" in `recovery.test.ts`.

**Cost.** None. No attempt failed.
