# caliper-1: A scrub succeeds although joining members keep deleted rows

**Found by** a model, as the tester "caliper".

**Symptom.** A scrub during a pending resize exited with 0. The new members had synced before the deletion, and served with the row in their logs.

**Cause.** The command asked the members of the current epoch, and those of a later one only if the handover ended before the command did.

**Fix.** A group is finished only if it has no joining member after all current members have answered. One that joins later can copy no old
file. After the handover, the existing rule asks the new members. A pending handover without new members, such as an upgrade, delays nothing.

**Test.** `scrub_waits_for_a_joining_member`.

**Cost.** A blocked replacement or resize blocks the scrub of its group, which names it.

**What remains** (dial-2, found by a model as the tester "dial"). The disk of a member whose join is cancelled counts as that of a former member. If it joins again after a scrub, it serves with its old log
until that is trimmed. The scrub's message now says to delete its data. No fix was built.
