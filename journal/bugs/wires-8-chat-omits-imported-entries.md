# wires-8: the Beryl chat omits imported entries

**Found by** a model, as the tester "wires".

**Symptom.** The chat showed "first" and "third" without the entry that `import_entries` had appended between them, and reported no problem.

**Cause.** Imported entries have no events. The subscribing tab accepted a jump in the sequence, and only subscribed again when messages were late.

**Fix.** The tab reads the timeline up to each event, and after each new subscription.

**Test.** "the chat shows imported entries" in `beryl.test.ts`.

**Cost.** Entries without a later event appear after about 3 s, when they count as late. No attempt failed.
