# rollout-9: One upgrade of a method body stops the group for up to 4 s, and is then refused

**Status.** Open. [timer_scan_stalls_group.py](../known-bugs/rollout/timer_scan_stalls_group.py) is expected to fail.

**Found by** a model, as the tester "rollout".

**Symptom.** With 30,000 timers of 1 kB and an unchanged tagged parameter, an upgrade stopped the group for 4 s and was refused.

**Cause.** No format proves an opaque type unchanged, so the new module decodes each argument, for up to 10 billion fuel.

**Failed attempt.** The group decoded only an argument with a key, name, item type, length or integer width that no earlier one had.
That lost a timer ([schema-1](bug-schema-1-timer-variant-not-decoded.md)), and was undone. No sample is sound, because an encoding does not
show which texts a decoder treats as names. A fix has to spread the complete scan over several blocks.
