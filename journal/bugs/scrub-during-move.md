# A scrub succeeded while a move still held deleted rows

**Found by** a model that read the scrub for [its review](../review-outside-world.md).

**Symptom.** A row that was overwritten before a successful scrub was still in a table of the group that its service had just left.

**Cause.** A group started its merge once it had deleted its own dead rows. The source of a move retains the state until the destination confirms it, and
the stream and the staged copy may also precede a deletion. None of these is a dead row.

**Fix.** The merge also waits until the group has no unfinished move. So a stuck move delays a scrub, and the command names that.

**Test.** `scrub_waits_for_the_rows_that_the_source_of_a_move_retains` stalls the confirmation. Without the fix, one file has the row.
