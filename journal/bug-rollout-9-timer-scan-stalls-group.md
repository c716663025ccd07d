# rollout-9: One upgrade of a method body stops the group for up to 4 s, and is then refused

**Status.** Open. No fix has been tried. [timer_scan_stalls_group.py](../known-bugs/rollout/timer_scan_stalls_group.py) is expected to fail.

**Found by** a model, as the tester "rollout". This is its report; the cause comes from reading the code of that time.

- **Kind:** availability; **regression** (version 2 accepts it, with 0.13 s). **Promises:** C30, C31; deploy-8. The fuel limit is documented; the stall is not.
- Script `timer_scan_stalls_group.py`.
- **Steps:** 30,000 timers of about 1 kB with a tagged argument. Upgrade with unchanged types, while a client updates another service.
- **Expected:** A delay of about 25 ms per block.
- **Got:** 3.5 and 4.1 s, and exit 4. Accepted upgrades took 2.3 s (`USER_COUNT=100`) and 1.3 s (`USER_COUNT=20 TIMER_COUNT=60000`), once
  each. The control took 0.5 s. The host was shared.
- **Cause:** The fix of deploy-4 allows 10 billion fuel in one block (`MAX_ADDED_FUEL`).
