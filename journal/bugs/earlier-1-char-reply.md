# earlier-1: a `char` returned as a number

**Found by** a model, as the tester "earlier".

**Symptom.** `echo_char` with `"a"` replied `97`.

**Cause.** The encoder writes the code point, and the JSON mapping has no schema.

**Fix.** A `char` is text in a reply or an event, which every decoder already accepts. Stored values and arguments keep the code point.

**Test.** `char_is_text_for_a_client_and_a_code_point_in_storage`.

**Cost.** A JSON client that expects the number must change when the service is rebuilt.
