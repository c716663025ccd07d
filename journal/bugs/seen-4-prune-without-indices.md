# seen-4: `prune` deletes every file of a store without indices

**Found by** a model, as the tester "repro".

**Symptom.** With `backups/` absent, `prune --keep 14` deleted all files.

**Cause.** Without an index, every file counted as unused.

**Fix.** `prune` refuses a store that has files and no index.

**Test.** `prune_deletes_nothing_without_an_index`.

**Cost.** The files of an interrupted first backup stay until one has finished. A store that lacks only some indices is not recognized.
