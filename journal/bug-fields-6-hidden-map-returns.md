# fields-6: records-2 remains for a map whose values are `false` or 0: a reward is paid on every call

**Status.** Open. No fix has been tried. [hidden_map_returns.py](../known-bugs/fields/hidden_map_returns.py) is expected to fail.

**Found by** a model, as the tester "fields". This is its report; the cause comes from reading the code of that time.

- **Promise:** S17; safe writes and upgrades; docs/sdk.md exempts only a field that is "zero or empty". **version 2:** has it too.
- **Steps:** Store the referrals `{"bob": false}` (not paid). Version 2 marks the field with `skip_serializing`, and pays 100 for each unpaid entry of `take(&mut referrals)`, three times.
- **Expected:** A balance of 100, or failed writes. **Got:** 300, and the entry is still there.
- **Control:** An `Option` of an enum.
- **Cause:** `is_hidden_field` tests only the scalar values, and neither the keys nor whether a collection has elements. The journal's limit ("only zeros, `false`, nulls and empty items")
  is close to this, but the key `"bob"` is data.
