# devices-5: A retry gets an imported `None`, although its key has paid (the rest of retries-5)

**Status.** Open. No fix has been tried. [imported_refusal_hides_payment.py](../known-bugs/devices/imported_refusal_hides_payment.py) is expected to fail.

**Found by** a model, as the tester "devices". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer, after a very rare sequence. **Promise:** true outcomes for clients.
- **Steps:** A keyed payment replies `None` for lack of funds. Export. Delete, create and fund the wallet; the retry pays the shop. Export it, and `import --replace`
  that export. `import --replace` the first export. Retry.
- **Expected:** `Failed` with `has_committed`. **Got:** `None`, exit 0, while the shop keeps 10.
- **Runs:** 2 of 2. **Control** (without the second export and its import): passes. **Version 2** has it too.
- **Cause:** If both records are copied, `is_other_run` (`former.rs`) recognizes a reply without effects only by the variant name `Err`. An export does not carry `has_effects`.
