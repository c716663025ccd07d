# deploy-7: a new default field beside a validated field is refused

**Found by** a model, as the tester "deploy".

**Symptom.** The upgrade is refused if no examined value contains the struct, and the field is too large to scan or an
invocation is suspended. Version 2 refuses it too. A new `Option` is accepted.

**Cause.** serde reports only the first missing field, so a later default shows only with a valid value for the validated
field. Neither the tracer nor the stored data has one.

**Status.** Open. Only the message is corrected. Two designs were worked out and rejected before they were implemented.
More samples in the tracer change the format of an unchanged type, so the undo to a module of version 2 would need a scan.
A value that the group synthesizes passes only the validations that it guesses, and a later removal of that default would go
unnoticed, because [deploy-6](bug-deploy-6-removed-default-accepted.md) needs a stored instance.
