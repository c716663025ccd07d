# version5-1: the next binary initializes a replica that then cannot start

**Found by** a model, by reading.

**Symptom.** `ssc node grow` or `ssc node init` of version 5 marks the data directory of a group of version 4 as version 5. The old binary then executes the new one, which exits and asks for the old one.

**Fix.** The one function that initializes a replica refuses an earlier version before it creates anything, and names the binary to use.

**Test.** `next_release_initializes_no_replica_of_the_previous_version`.
