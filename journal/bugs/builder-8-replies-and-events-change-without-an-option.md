# builder-8, builder-9: a reply loses a field, and an event changes, without an option

**Found by** a model, as the tester "builder".

**Symptom.** After the rename of a reply field with a default, callers read a debt of 0 (builder-8). Swapping the fields of a declared `array` event
was accepted, and subscribers misread the old or the new events (builder-9).

**Cause.** A reply only had to decode, which an absent optional field does. No check read the event types.

**Fix.** A field that a reply loses, a renamed variant, and a slot with the name of a previous variant are changes of the interface. Event types are
compared like replies, by their name or else with any compatible one. While events are retained, the new type must also read them, including those of
an undone release (`lifecycle/upgrade/interface.rs`).

**Test.** `signature_changes_without_an_option_exactly_if_no_caller_can_notice`, `retained_events_keep_their_type_after_an_undo` and the property test
`no_argument_reply_or_event_is_misread`.

**Cost.** Those upgrades need `--break-interface`, and so do removing an event type and adding a required field to one with retained events.
