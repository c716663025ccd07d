# pages-5: with a wrong clock, a reload discards pending updates

**Found by** a model, as the tester "pages".

**Symptom.** With a clock that was a day behind, a reload during an outage gave up a transfer and a message as too old.

**Cause.** The stored time was corrected, but the client of the new page had no correction yet.

**Fix.** Both ends of the age are read from the local clock, so a constant offset cancels.

**Test.** "a reload finishes a message and a transfer although the clock is a day behind" in `beryl.test.ts`.

**Cost.** If the clock is changed by 23 hours or more while an update is pending, the page reports it as too old.
