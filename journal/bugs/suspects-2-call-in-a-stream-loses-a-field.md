# suspects-2 (recorded-1): a call in a stream loses a field, or swaps its parameters

**Found by** a model, as the tester "suspects".

**Symptom.** A call with a refund of 30 arrived after `--undo`, `--break-interface` or `import --replace`. The callee stored 0, and the caller got a reply.

**Cause.** An upgrade checked only queued calls, and a module skips every unknown field from a service.

**Fix.** The service [records](../earlier-types.md) the members that its parameters have lost, and the group rejects a request or a call that has one
before it starts (`lifecycle/argument_check.rs`). An upgrade that changes an order, a default or a structure also starts a fence, which rejects the
calls that other groups had sent until then (`block/call_fences.rs`).

**Test.** `request_or_call_with_a_withdrawn_member_is_rejected`, `call_in_a_stream_is_rejected_exactly_if_it_was_sent_before_its_parameters_were_reordered`
and the property test `no_argument_reply_or_event_is_misread`.

**Cost.** Other services pay one flag per task and one lookup in an empty map per inducted call. A service with a withdrawn member decodes its record once
per block, and the host walks each argument of the affected methods. A fence costs one message to and from each group, and also rejects the new calls of
that round trip. A caller that sends the old order after the fence cannot be told from an updated one.
