# leads-3: requests of 2 MB take a gateway to 7 GB

**Found by** a model, as the tester "leads".

**Symptom.** A key without a role sent `Create` commands with 2 million controllers. The gateway reached 7 GB, and each replica
about 1 GB.

**Cause.** An element of one byte decodes to dozens, and the gateway and the replica's queues counted the encoding. Requests have four
such lists: controllers, unchecked fields, formats and the origins of a trace.

**Fix.** `request/lists.rs`. A list of more than 65,536 elements does not decode, and one of more than 8,192 is invalid. Each element
counts 128 bytes in the gateway's budget, the request queue and the held deployments, and a batch has at most 1.5 MiB of them.
The gateway also counts the growth of a JSON argument in CBOR, and frees a body once it is decoded. A command with a longer list that an
earlier version has queued is rejected.

**Tests.** `long_lists_are_refused_before_any_queue_holds_them` and `flow_counts_the_memory_of_decoded_lists`.
`message_layouts_are_unchanged` fails if requests get a further list. No test covers the command of an earlier version.

**Cost.** None for valid requests: the other limits allow only shorter lists.
