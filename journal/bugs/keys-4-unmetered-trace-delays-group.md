# keys-4: the reads of a module that imports `get_device` are hashed without fuel

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "keys".

**Symptom.** Three clients called a method that tested 380 times for a value of 1 MB. The updates of a neighbour took 2.2 s instead of 65 ms.

**Cause.** Since [devices-6](devices-6-device-list-discloses-reply.md), every client transaction of such a module hashed and searched each value that it read.

**Fix.** Only trials and the first transaction of a keyed update have a trace. It ends after 4 MiB, and is then no evidence. The scheduler charges its bytes
to the service. The fuel limit of the guest is not affected, so deployed modules keep running.

**Test.** `refused_devices::only_keyed_updates_are_traced_and_their_trace_is_bounded_and_charged`.

**Cost.** A keyed update of such a module does not use the result of a worker. If it checks the device and reads more than 4 MiB, a device may get its outcome only from a trial
that completes.
