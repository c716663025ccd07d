# seed-4: the fixed seeds miss a rare state by chance

**Found by** a model, after a merge.

**Symptom.** `fixed_seeds_keep_all_promises_and_reach_the_rare_states` failed with "no seed reaches LongOutage". No seed had a violation.

**Cause.** The test was wrong. About one seed in ten draws that fault, late in its run, and any change of timing alters the draw.

**Fix.** The test still runs seeds 0 to 47. While a state is missing, it adds up to 96 more. Every seed that runs must keep all promises, and every state must be reached.

**Cost.** Such a commit runs two or three times as many seeds. A state may become three times rarer before the test reports it.

**Review.** Model-reviewed by the tester "narrow": the checks of the promises are as strict, and the bound on the coverage is looser.
