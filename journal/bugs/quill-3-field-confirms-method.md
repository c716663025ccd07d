# quill-3: confirming a storage field also confirms a method with its name

**Found by** a model, as the tester "quill".

**Symptom.** A service had the field `order` and the update `order`. The refusal showed only a stored item, and `--unchecked-field order.Encoded` also let a timer run with a changed default.

**Cause.** Both had the same path, and the review keeps one sample and one confirmation per path. The paths of a port had the same fault.

**Fix.** If a storage field has the name of a method, all paths of that method start with `METHOD.argument`.

**Test.** `path_of_a_storage_field_does_not_confirm_a_method_with_its_name`.

**Cost.** One lookup per reviewed argument.
