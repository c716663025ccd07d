# tools-2: a list or a rollout omits services that move

**Found by** a model, as the tester "tools".

**Symptom.** During a move, `ssc deploy --prefix` upgraded 2,999 of 3,000 services and exited with 0. During a growth, `ssc service list` had 5,845 of 6,000.

**Cause.** Each page has a checksum of the names that its group hosts, and a list counted as complete if all distinct checksums summed to 0.
If a whole move fell between two pages, the old checksums summed to 0 and so did the new ones.

**Fix.** Each group must have one checksum on all its pages. The groups' sets then partition the names, and each name was read at its host.
A move away and back between two pages is harmless for the same reason.

**Test.** `list_is_repeated_if_names_move_between_its_pages` in `ssc-client` failed before.

**Cost.** More lists are repeated during a growth, and fail at the client's timeout if moves never pause. No attempt failed.
