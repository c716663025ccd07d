# pages-2: a second tab misses the replacement of the room

**Found by** a model, as the tester "pages".

**Symptom.** After the subscribing tab was reloaded during an import, the other one kept removed messages and omitted new ones.

**Cause.** Only the subscribing tab knew the ID of the service, and an unknown ID counted as unchanged. A poll ignored a sequence number that had decreased.

**Fix.** Each new subscription announces its ID to all tabs, and a tab keeps only messages that it knows to be of that ID. A decreased sequence number is reported, and renews the subscription.

**Test.** "a tab follows a replacement of the room that the subscribing tab never noticed" in `beryl.test.ts`.

**Cost.** A tab reads its messages again when it first learns the ID.
