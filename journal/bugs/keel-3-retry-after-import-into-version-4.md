# keel-3: After an import into a group of version 4, an identical retry is rejected as a reused key

**Open** while versions differ. **Found by** a model, as the tester "keel".

**Symptom.** A service is exported from an upgraded group, and imported into one of version 4. The retry of an earlier keyed update whose last parameter is null is rejected. Nothing runs twice.

**Cause.** Version 5 stores the digest of the argument without its trailing nulls (builder-6), and version 4 compares it with that of the whole argument.

| Option | Assessment |
|---|---|
| Store the digest of the whole argument | A retry that drops or appends a null would be rejected again, unless every lookup hashed the argument once per possible length |
| Refuse such an import | An export does not name the version of its group. It would also refuse the way back to a cluster of version 4, for a rejection that loses nothing |

Neither was built. The comparison is in the released binary, and the retry gets its reply once that group is upgraded. docs/rolling-upgrade.md states it.
