# services-24: a module with about 1,000 stored fields cannot be deployed

**Found by** a model, as the tester "services".

**Symptom.** `__schema` exceeded 25 million fuel.

**Cause.** Tracing a struct is at least quadratic in its fields, and the limit was below what the permitted 128 KiB of
formats need.

**Fix.** The limit is 500 million. When the recorded formats exceed 128 KiB, those that the new format describes completely
are dropped, so such a service can also be upgraded.

**Test.** `schema_query_may_take_more_fuel_than_a_transaction` and
`new_optional_fields_are_accepted_beyond_the_size_limit_of_the_recorded_formats`.

**Cost.** The first deployment of a module can take that fuel in one block.
