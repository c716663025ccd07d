# web-10: Beryl's page misleads in four cases

**Found by** a model, as the tester "web".

**Symptom.** A double click covered the receipt of a transfer with a validation error. A pasted text was cut without a notice. A new user saw a
balance of 0 before the grant, or only "Connecting…" while its group was down. "1,000" and a key with a space were refused, and a refusal erased the
amount.

**Cause.** The page relied on `maxlength` and strict patterns, and started its polls only after the name had loaded.

**Fix.** A second click does nothing. A long text is refused and kept. A balance of 0 shows only after the grant, and the first poll reports its
delay. Amounts may have separators, and one returns to its field after a certified refusal, but never after an unknown outcome.

**Test.** `the forms take what the page prints, and lose no input` and `a new user sees no balance before the grant` failed before.

**Cost.** None.
