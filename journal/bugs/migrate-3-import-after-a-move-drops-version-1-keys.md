# migrate-3: an import of a version 1 export after a move drops its keys

Found by a model, as the tester "migrate". A keyed retry ran twice.

**Cause.** The first fix of [seen-1](seen-1-version-1-keys-block-moves.md) sent the unassigned keys only with a service that already looked
them up. Any name can start to do so by an import.

**Fix.** Every move sends them. That page has the cost and the test, which now has both orders and fails with the first fix.
