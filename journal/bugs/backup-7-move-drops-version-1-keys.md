# backup-7: a move drops the keys of a service that was imported from a version 1 export

Found by a model, as the tester "backup". After the import and a move, a keyed retry ran a second time. An export of that service also
claimed to be complete.

The service found its keys only among the unassigned keys of its group. The guard of moves and exports needed a name record, which the
migration wrote only for names that shared a usage bucket. [seen-1](seen-1-version-1-keys-block-moves.md) has the fix, the test and the cost.
