# evolve-3: After an accepted field change, a value of 90 kB cannot be written

**Status.** Fixed by [declared values](../declared-codec.md); a module of an earlier SDK keeps the bug. Nothing is merged. `list_with_unknown_fields_is_reordered_within_the_transaction_fuel` in `crates/ssc-cli/tests/guest_cost.rs` reverses 15,000 such lines.

**Found by** a model, as the tester "evolve". Version 2 has it too.

**Symptom.** A struct with a list of 2,000 lines failed each write with `OutOfFuel` once a line had an unknown field. A suspended transfer lost its refund.

**Cause.** The merge took two annotated fingerprints, three trees and several probes of the whole value, although the list was unchanged.

**Fix.** The merge runs on values that omit the unchanged entries of large collections. One decoding proves that the type ignores their lost fields.
`crates/ssc-sdk/src/storage/merge/reduction.rs` lists the conditions. If one does not hold, the complete merge decides as before.

| Fuel per line of four integers, 2,000 lines | Before | After |
|---|---|---|
| No type change | 3,200 | 3,200 |
| A new `Option` field | 7,700 | 7,700 |
| An unknown field | 47,100 | 15,600 |
| The same, and the write appends a line | 52,200 | 16,500 |
| The same, and it removes the first line | 51,900 | 19,600 |
| The same, and it reverses the list | 52,000 | 55,200 |
| An unknown and a new field | 53,500 | 19,800 |
| A field renamed with an alias | 38,900 | 19,300 |
| An unknown field in a `HashMap` (21,900 without it) | 72,600 | 33,600 |

**Tests.** `unchanged_entries_are_not_merged` counts the work. Every merge test also compares the reduced merge with the complete one, and
`reduced_merge_agrees_with_the_complete_one` does so for seeded writes. With more seeds, it found that the first attempt accepted
a shifted duplicate, which the complete merge refuses.

**Cost.** About 22 kB per module that stores a struct, and up to a third more fuel where the reduction fails after its scan.

**Limit.** The aim, that each writable value stays writable, is not reached: the default fuel now writes 3,100 such lines instead of 1,050, and 15,000 without a type
change. Any decoding of unknown fields takes the general decoder, so no merge can cost nothing. The manual states the sizes.

**Rejected.** Copying each part whose known bytes are unchanged: that restores a `skip_serializing` field that the code has consumed, and hides a move of the struct around it.

**Second attempt.** It asked whether a cheaper merge can reach the aim. `get` followed by `overwrite` merges nothing, so it bounds each merge
on top of the present decoder. A bisection on a cluster with the default fuel found these largest line counts, to within 250:

| Type change | `update` | `get` and `overwrite` |
|---|---|---|
| None | 14,500 | 17,750 |
| A new `Option` field | 5,750 | 12,500 |
| A removed field | 3,000 | 16,000 |

With a new field, even a free merge would leave a value of 14,000 lines unwritable. A faster decoder only moves that threshold, because the
new encoding is longer and each written byte costs fuel. So the code is unchanged. Two other designs were rejected without an implementation:

- Fuel that the limit does not count. The host cannot tell the merge from other guest code, so each service could exceed `max_transaction_fuel`
  by a factor of about 17. Deployed modules, which the suspended invocations run, would not request it.
- A refusal of the upgrade. No check knows whether the new code writes a value, or how much fuel the rest of its method takes. It would refuse
  a new field in each large value that is only read, and still accept a method that is close to the limit.

**Remedy.** The failed transaction changes nothing. After `ssc registry set-limits max_transaction_fuel=400000000`, both cases of the script pass
with 14,000 lines. An invocation that has already failed after an await is not resumed.
