# dowel-6: the first rebuild is refused although no type changes (open)

**Found by** a model, as the tester "dowel".

**Symptom.** A stored `Encoded<T>` lacks a defaulted field. The first rebuild of its module of the SDK of version 4 needs `--unchecked-field FIELD.Encoded`.

**Why it stays.** Take two such modules whose defaults are 19 and 0. They have the same schema and store the same bytes, and neither exports a function that decodes an item. A rebuild with the default 19 is right for one and changes
the data of the other. So a rule that accepts the first gives a wrong value for the second.

| Option | Assessment |
|---|---|
| Accept fields that only the re-encoding has | That is the wrong value above |
| Run the queries of both modules, and compare their replies | No query need return the item, and the group knows no arguments |
| Compare the code of both decoders | Another SDK and compiler change all of it |

**Test.** `first_rebuild_accepts_an_encoded_item_that_the_deployed_module_reads_alike` is the expected failure.
