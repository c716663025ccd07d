# moves-8: mirrored writes fill the source during an outage

**Found by** a model, as the tester "moves".

**Symptom.** Eight moves to a stopped group halted their source within 17 s.

**Cause.** The mirrored writes had a bound of 64 MiB per move, whatever the disks held.

**Fix.** A move fails once the stream to its destination has used its share of the disks. See [the rule for all replicated bytes](../full-disks.md#every-byte-passes-one-check).

**Test.** `moves_fail_before_their_mirrored_writes_fill_the_disks_of_either_group` in `ssc-execution`.

**Cost.** On small disks a move survives a shorter outage.
