# One party's item hides the values around it (access-4, access-5, callers-7)

Found by the model testers "access" and "callers".

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| access-4 | A callee replied with two items, and the caller of its forwarder got only `InvalidReply` | The group appended the callee's bytes unchecked | `append_result`, which builds both the response and the copy, appends `InvalidReply` unless they are exactly one item |
| access-5 | In TypeScript, a callee's reply of another type threw a `DecodeError` | The bindings decoded a `TailCall` as a plain tuple | They use `defineTailCall` for each `(V, Result<T, CallError>)`. A mark in the schema would have excluded deployed modules |
| callers-7 | One user's tagged time ended every subscription, and failed each query that contained it | `Dynamic` accepts more items than `decodeCbor` did | Each such item decodes as a `RawItem`, which keeps its bytes and has no declared type |

The invariant is that every reader can skip every item that a `Dynamic` accepts, at any depth. A limit on the depth in the group would have
let the last callee of a chain hide the value of the forwarder before it, so both skips are iterative.

**The same mistake elsewhere.** The JSON of `ssc` and the gateway printed a whole reply as `$cbor` if one text in it was not UTF-8, or one item had
over 128 levels or `Some` tags. It now prints only that item so.

**Tests.** `callee_cannot_make_the_reply_malformed` and `item_without_a_json_form_does_not_hide_its_neighbours` failed without the fixes. `vectors.test.ts`
has the two tests of the client.

**Cost.** The group reads each item head of a tail call's reply, within the fuel that its bytes already cost. Refusing those items in `Dynamic` instead would have made stored values unreadable.
