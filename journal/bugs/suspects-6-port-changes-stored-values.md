# suspects-6: A port changes a stored amount, fee or tax

Found by the model tester "suspects".

**How it showed.** A port from version 3 had another default, or another order of the fields of a `serde_tuple`. It deployed without an option, and the tax read as 0, or the
amount as the fee.

**Cause.** An undeclared module has no types to compare with, so each value that decoded passed.

**Fix.** No check can exist, because the old module shows neither a default that it omits nor the names in an array. The scan now collects each path at which a value or a
pending argument takes a default or is read as an `array` struct, and the refusal shows one decoded sample of each. `--unchecked-field PATH` confirms one. That
option was reused because the layout of the command is fixed. An absent `Option` counts, because serde can give it another default than `None`.

**Tests.** The two `port_*` tests in `lifecycle::upgrades::review`, which failed without the check.

**Cost.** A correct port with such data takes two commands and two scans, and each value is read twice.
