# tools-3: an undo deploys a module that was undone before

**Found by** a model, as the tester "tools".

**Symptom.** After v1, v2, v3 and the undo of v3, the undo of v2 deployed v3.

**Cause.** An undo was an ordinary upgrade, which recorded v3 as the previous module.

**Fix.** The new `Command::Undo` leaves no previous module. A second undo reports that.

**Test.** `undone_module_is_neither_the_previous_one_nor_kept`.

**Cost.** One more command. An undo that version 2 ran has left its previous module in the state.
