# outside-9: commands exit with 0 although their output is lost

**Found by** a model, as the tester "outside".

**Symptom.** With standard output on a full disk, `subscribe`, `query` and `cluster export` exited with 0 without a message.

**Cause.** Every write error counted as a closed pipe.

**Fix.** The one function that prints records any other error, and `main` then turns exit code 0 into 1. For `call` it is 6, because a script may send an update again after 1.

**Test.** `output_that_cannot_be_written_fails_the_command`.

**Cost.** None.
