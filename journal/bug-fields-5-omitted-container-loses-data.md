# fields-5: records-3 remains for an array, a map, and a struct that accepts null

**Status.** Open. No fix has been tried. [omitted_container_loses_data.py](../known-bugs/fields/omitted_container_loses_data.py) is expected to fail.

**Found by** a model, as the tester "fields". This is its report; the cause comes from reading the code of that time.

- **Promise:** S20; safe writes and upgrades; docs/sdk.md, "Changes a struct so that `skip_serializing_if` omits it: Fails". **version 2:** has it too.
- **Steps:** After `--undo`, older code makes a field with `skip_serializing_if = "is_default"` equal to its default. It is (a) `[Order; 2]`, of which it changes one element;
  (b) a map whose default has the entry `main`, from which it removes another entry; (c) a struct with the usual `deserialize_with` that reads null as the default.
- **Expected:** The addresses stay, or the write fails. **Got:** exit 0; all are erased, also those of the untouched element and of `main`.
- **Control:** A tuple.
- **Cause:** `find_origins` records only a `Struct`, `Tuple` or `Variant` in `omitted_fields`, and `check_omitted_fields` takes each field that decodes from null for an `Option`.
