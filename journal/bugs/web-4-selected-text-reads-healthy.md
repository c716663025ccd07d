# web-4: selected text on the dashboard reads "Healthy" without a quorum

**Found by** a model, as the tester "web".

**Symptom.** The verdict and the totals stayed as they were when they were selected.

**Cause.** A refresh skipped all selected text, without a limit.

**Fix.** Changed text is replaced. The one exception is a selected problem in which only numbers change: it skips at most 10 refreshes, so that it can be copied.

**Test.** "selected text follows the cluster, and a silent connection is reported" in `dashboard.test.ts`.

**Cost.** The selection of any other text ends when that text changes.
