# courier-2: A lookup says "has run" of an update that found no space to start

Found by the model tester "courier".

**How it showed.** The keyed update of one device failed with `StorageFull` before its method started. Another device looked it up, and got `withheld`.

**Cause.** `restrict_lookup` passed only rejections, although such a failure also frees the key.

**Fix.** It passes all that `is_refusal` accepts, without the message.

**Test.** `other_device_learns_that_an_update_found_no_space_to_start`, which failed without the fix. The fix costs nothing.
