# rivet-7: an import refuses a valid export as unreadable

**Found by** a model, as the tester "rivet".

**Symptom.** An unchanged export of 740 KB with many variants of an enum of 249 was refused: a value "takes more than 33554432 steps to check".

**Cause.** All values of a page shared the step budget of one value.

**Fix.** Each value has its own budget, as in an upgrade. A page may take eight of them, which still bounds its block.

**Test.** `import_accepts_a_page_whose_values_together_exceed_the_step_budget_of_one`.

**Cost.** Such a page can take eight times as long. One beyond that is still refused, which needs about 340 steps per byte, as for short names of an enum with over 1,000 variants.
