# suspects-4: a port changes the interface without an option

**Found by** a model, as the tester "suspects".

**Symptom.** A port from the SDK of version 3 overlooked a `rename` or swapped two parameters. It was accepted, and callers and pending timers lost or swapped arguments.

**Cause.** Interfaces were compared only between declared modules.

**Fix.** The group infers the signatures of the undeclared module from its sections `ssc_interface` and `ssc_types` and its query `__parameters`
(`lifecycle/inferred_interface.rs`). They take part in the same comparison, drain, record of withdrawn members and fence as declared ones.

**Test.** `port_must_keep_the_interface_that_the_undeclared_module_shows` and `port_that_breaks_the_interface_truncates_and_permutes_no_argument`.
Of nine example modules of version 3, seven took their present source without an option. The other two have really changed: one reply became a tail call, and
one module lost methods.

**Cost.** The first port of a module in a group runs one query per method, with 500 million fuel in all. A parameter whose type the module does not show needs
`--break-interface`. An undescribed reply type and the serde defaults of parameters stay unchecked, because the module shows neither.
