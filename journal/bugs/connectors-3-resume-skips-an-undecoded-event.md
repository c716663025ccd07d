# connectors-3: a resumed subscription skips an event that did not decode

**Found by** a model, as the tester "connectors".

**Symptom.** After a `DecodeError`, a subscription from `nextIndex` omitted that event without a gap.

**Cause.** The index advanced before the value was decoded.

**Fix.** The cursor passes only delivered events and handled gaps. The error names the index. The Rust client, the gateway and the CLI do not decode to a type.

**Test.** "the cursor passes only delivered events and handled gaps" in `subscription.test.ts` resumes after seeded errors of the codec and of `onGap`.

**Cost.** To skip such an event, an application must add 1 to `nextIndex`.
