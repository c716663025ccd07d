# warden-6, warden-7, warden-8: A shrink acts before its checks, and one move ends a growth

**Found by** a model, as the tester "warden". warden-8 is the first item of recorded-46.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| warden-6 | A shrink moved all slots, and then refused too few operator keys. With `--propose` it moved them although its help said "change nothing" | The keys were checked at the first update, and the help was that of the other commands | It checks the keys first. The moves of `--propose` are intended, because the closure must follow them, and one operator may move services. Its help now says so |
| warden-7 | A shrink closed a group for good, and then found no space for a service that had moved there singly. The dry run omitted that service | Single names left only after the closure | They leave before it, and the dry run lists them |
| warden-8 | An owner's move of one service ended `ssc cluster grow` with exit code 1 | The command waited for other moves only at its start | An order that conflicts is repeated while its source has another move |

**Tests** in `crates/ssc-cli/tests/end_to_end/growth.rs`: `a_shrink_with_too_few_keys_moves_nothing`, `a_shrink_that_fails_before_its_update_leaves_the_group_open` and
`a_move_of_slots_waits_for_the_move_of_one_of_their_services`.
