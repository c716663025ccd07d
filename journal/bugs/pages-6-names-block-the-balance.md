# pages-6: an outage of an author's group freezes the balance

**Found by** a model, as the tester "pages".

**Symptom.** The balance stayed at 1,000 beside "Transferred 30".

**Cause.** One poll read the balance and then awaited the names of all authors.

**Fix.** Names have their own poll and notice.

**Test.** "the balance stays current while the name of an author is unavailable" in `beryl.test.ts`.

**Cost.** The names of one profile service are read one after another, so that an unavailable one does not take all of the browser's connections.
