# quill-5: an import refuses one valid value with many enum items

**Found by** a model, as the tester "quill". This is the rest of [rivet-7](rivet-7-import-refuses-valid-export.md).

**Symptom.** An unchanged export with a list of 135,000 variants of an enum of 249 was refused: the value "takes more than 33554432 steps to check".

**Cause.** Each item takes one step per variant, and a value could take only an eighth of the steps of its page.

**Fix.** The searches for variants may take all remaining steps of the page. Other steps keep the budget of one value, which bounds the memory. So the bound of a page is the same, and no value is accepted unchecked.

**Test.** `import_accepts_a_value_whose_variant_searches_exceed_the_default_step_budget`.

**What remains.** A page is still refused beyond about 300 million steps, such as 1 MiB of names with two letters of an enum with 900 variants. The scan of an upgrade keeps the budget of one value.
The expected failure is `import_accepts_a_value_whose_variant_searches_exceed_the_steps_of_a_page`, which is refused at item 301,688 of an enum of 1,000.
A sorted index of the variants would fix it, but changes the fuel of each check of an enum. It was not built.
