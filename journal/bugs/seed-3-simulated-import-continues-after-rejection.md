# seed-3: the simulated client continues an import after a rejected page

**Found by** a model, with `ssc sim --seeds 302565`.

**Symptom.** The checker reported "invalid page of an import: its index is 3; expected 0".

**Cause.** The simulator was wrong. An import started in group 1, and its slot moved to group 0, which rejected pages 0 to 2 with `Conflict`. The slot
moved back, and group 1 correctly refused page 3. The real client stops at the first rejection.

**Fix.** The simulated client starts again at the first rejected page. The checker is unchanged.

**Test.** The seed passes. Its run now differs from the first rejected page on.

**Cost.** None. By reading, a false alarm remains possible: if the slot returns during the second attempt, the group still has the first one,
and refuses the next page in the same way. Repeating the import then resumes it.

**Review.** Model-reviewed by the tester "narrow": it is as strict.
