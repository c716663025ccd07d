# records-6: hash tables that version 2 wrote exceeded the fuel

**Found by** a model, as the tester "records".

**Symptom.** Adding one entry to a `HashSet<u32>` of 10,000, or to a `HashMap` of 250 with sets as keys, ended with `OutOfFuel`.

**Cause.** A hash table decodes in another order, so each write took the complete merge, although no type had changed.

**Fix.** The merge ends at once if the stored value and its new encoding differ only in order.

**Test.** `value_that_differs_only_in_order_is_not_decoded_again` in `crates/ssc-sdk/src/storage/merge/ownership_tests.rs`.

**Cost.** Two more scans of a value that has changed and kept its length.

**Related.** An update that sent 60 tuples with 200 kB of `Bytes` also exceeded its fuel, because each was encoded again and compared. A large tuple
of types that always round-trip now skips the check (`only_a_tuple_of_plain_types_skips_the_check`). `Bytes` within a struct still pay for it.

**Limit.** The round-trip check of a hash table still takes more fuel than in version 2, and the first write after a change of its type takes the complete merge.
