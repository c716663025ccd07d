# sequel-4: a move restores a pin that `ssc module unpin` has removed

**Found by.** The tester "sequel", with `move_restores_removed_pin.py`. Version 2 has it too.

**Symptom.** An unpin succeeds during a move, and the destination has the pin afterwards (S36).

**Cause.** The source read the pins before its removal, and the destination added them after its own.

**Fix.** A group records each removal in `Table::RemovedPin`, also for a module that it lacks, and ignores a moved pin with such
a record. A new pin deletes the record.

**Test.** `move_does_not_restore_a_pin_that_the_destination_has_removed`.

**Cost.** A new table. Its records expire after 24 hours of served time, so a module message that is delayed for longer can
still restore the pin. Another unpin removes it.
