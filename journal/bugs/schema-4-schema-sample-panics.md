# schema-4: The samples of the tracer panic in user code, so the module cannot be deployed

**Found by** a model, as the tester "schema".

**Symptom.** A `serialize_with` that asserts a nonempty list, or a `try_from` that slices a short text, gave `InvalidModule`.

**Cause.** The fixes of rollout-4 and deploy-7 run such code on further samples, and a panic ends the whole query.

**Fix.** If `__schema` fails, the group runs it again without those samples. The formats then state that their aliases may be written, and
that they may omit defaults.

**Test.** `module_that_panics_on_a_sample_is_deployed`.

**Cost.** All fields of such a module are checked like types that refuse every sample. A failing query runs twice.
