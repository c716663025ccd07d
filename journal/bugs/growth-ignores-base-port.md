# `ssc cluster grow` ignores the base port of `ssc dev`

**Found by** a model that grew a cluster of `ssc dev --base-port`.

**Symptom.** The new replicas listened on random ports from 10,240 to 16,383.

**Cause.** Nothing recorded that the user had chosen the ports.

**Fix.** The directory stores the option in the file `base-port`, and a growth takes the lowest free ports from there. It skips ports that are in use, because
the gateway may have the next one. The first address does not tell whether it was chosen, so a cluster that an earlier version has created still gets any free ports.

**Test.** `local_deal_takes_the_next_free_ports_from_the_base_port`.

**Cost.** One file.
