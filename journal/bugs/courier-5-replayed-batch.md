# courier-5: one member that replays an old batch ends all leases of a service

**Found by** a model, as the tester "courier".

**Symptom.** A faulty member repeated a certified batch of a deleted service. Half of the events of its successor then took over 2 s at that gateway.

**Cause.** A batch of a higher service ID counted as newer, although imported IDs are random.

**Fix.** Only a grant changes the service ID of a stream. A batch of another ID ends the leases of the member that has sent it, which that member
could do anyway.

**Test.** `batch_of_another_service_id_ends_only_the_leases_of_its_member`. It calls a new function, so the failure before the fix was seen only with
the tester's script.

**Cost.** None.
