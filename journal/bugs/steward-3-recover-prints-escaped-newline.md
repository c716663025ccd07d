# steward-3: the final report of `ssc cluster recover` has `\u000a` instead of line breaks

**Found by** a model, as the tester "steward". Version 2 has it too.

**Cause.** It joined its lines, and the printer escapes control characters. No other command does that.

**Fix.** It prints each line by itself.

**Test.** An assertion in `a_restart_from_a_backup_names_the_loss_and_the_broken_streams`, which fails without the fix. The tester's script failed before and passes.

**Cost.** None.
