# lead-28: the systemd units hide `/dev/vmclock0`

**Found by** a model, by reading.

**Symptom.** A replica under those units lacked one of the signals of assumption A4.

**Cause.** `PrivateDevices=yes` mounts a `/dev` with only the pseudo devices.

**Fix.** `DevicePolicy=closed` with `DeviceAllow=/dev/vmclock0 r`. The manual says that the user must be able to read the device.

**Test.** `units_are_valid_and_their_commands_run_the_cluster` checks the settings, and `systemd-analyze verify` accepts them. No test runs systemd or has that device.

**Cost.** A replica sees the names of the other devices, and still cannot open them.
