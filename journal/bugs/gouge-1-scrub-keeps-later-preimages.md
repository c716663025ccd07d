# gouge-1: a scrub leaves data that was created and deleted during an interrupted export

**Found by** a model, as the tester "gouge".

**Symptom.** After an interrupted export, an update stored an event, a timer and a row, and the next one removed them. A scrub succeeded, but the files still had the event, the timer's argument and the row's key.

**Cause.** A new timer or event slot gets no preimage, so its deletion saved its value as one. The preimage that states the absence of a row or a tombstone has that key in its own. For an open snapshot, the scrub only deleted
the preimages of entries that were dead at its time.

**Fix.** The scrub deletes each preimage without which the snapshot has the same pages: also those of later timers and event slots, and those that state the absence of an entry that is absent again. That covers the preimages of version 4 too.

**Test.** `scrub_keeps_no_preimage_of_what_was_created_and_deleted_after_an_open_snapshot` expects one preimage, and found 909 before. It also compares the pages after each of two scrubs.

**Cost.** A scrub takes two more gets per preimage of an open snapshot.
