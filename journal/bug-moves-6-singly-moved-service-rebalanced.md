# moves-6: `ssc cluster rebalance --apply` moves a service that was moved singly

**Status.** Open. No fix has been tried. [singly_moved_service_rebalanced.py](../known-bugs/moves/singly_moved_service_rebalanced.py) is expected to fail.

**Found by** a model, as the tester "moves". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise. **Promise:** O17.
- **Steps:** Move a service singly from group 0 to 1. A rebalance moves the slots around it to group 1. After group 1 has
  grown, a second rebalance moves them back.
- **Expected:** The service stays in group 1. **Got:** It is in group 0.
- **Runs:** 3 of 3. **Control** (without the first rebalance): passes.
- **Cause:** Nothing records a single move but the route. `RouteTable::set_route` (`crates/ssc-types/src/routing.rs:212`) merges it with equal neighbours, and
  `moving/orders.rs:99` then selects it with the slots.
