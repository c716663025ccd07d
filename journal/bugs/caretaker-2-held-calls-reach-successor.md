# caretaker-2: calls that a move holds behind declined ones run on the successor of their callee

**Found by** a model, as the tester "caretaker".

**Symptom.** 26 calls to a paused service were declined. The caller or the callee moved, and 5 more calls were sent. After `import --replace --force` 10 s later, those 5 ran on the new state.

**Cause.** The fence of the move waited behind the declined calls, so its hold kept the later calls. The deletion told only the source of the declined calls.

**Fix.** The deletion also tells the owner of each such fence, which marks the end of its held calls and tells the owners of the fences behind them. Once the calls
before the fence are rejected and none was a creation, a second message rejects the marked calls up to a creation. No attempt failed.

**Test.** `forced_deletion_rejects_the_held_calls_behind_declined_ones_up_to_a_creation`. Without the fix, the held calls run.

**Cost.** The message `MoveMessage::Deletion` and the table `HeldDeletion`. Calls that the owner holds before it learns of the deletion are rejected too,
even if the later service exists by then. Calls behind a fence that is still in a stream are in transit, and reach the later service.
