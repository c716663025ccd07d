# services-15: set elements with permuted tuples swapped their newer fields

**Found by** a model, as the tester "services".

**Symptom.** A write of a counter swapped the guests of the seats (1, 2) and (2, 1).

**Cause.** The projection that paired elements sorted every array.

**Fix.** An element of a set pairs only with the one that equals it without its unknown fields, in order. See [services-2](services-2-aliased-map-key.md) for the design and cost.

**Test.** `set_elements_with_permuted_tuples_keep_their_unknown_fields`.
