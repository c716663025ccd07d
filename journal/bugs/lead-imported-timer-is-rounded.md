# An imported timer of an undone module rounds an `f64` to an `f32`

**Found by** a model, by reading the fix of [dowel-5](dowel-5-imported-timer-is-truncated.md).

**Symptom.** An undo narrowed a parameter to `f32`, and a suspended invocation then set a timer with 0.1. After `--allow-incomplete` and an import, that timer ran with the rounded value.

**Cause.** Such a timer was checked only for withdrawn members, and a decoder rounds the floats of a message.

**Fix.** It also fails if the deployed module would round one of its floats. It runs whole if a module that reads it is deployed first.

The first version checked all later own work of the method too, so a new timer with the literal 0.1 failed (trowel-9, by the tester "trowel"). An export now marks up to 255 timers by the hashes of their arguments, and whole methods only beyond that. The import [moves each mark into the record of its timer](reamer-3-later-timer-takes-imported-mark.md).

**Test.** `imported_timer_of_an_undone_module_is_not_rounded`, which failed without the fix.

**Cost.** Two more passes over the argument of each timer that such an export has marked.
