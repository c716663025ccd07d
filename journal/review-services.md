# Review of service management, identity and events

Model-reviewed: a model that did not write this code read `ssc-execution`, the new imports of the runtime, the SDK's schema,
the signing and subscriptions of both clients, the gateway's routes and the management commands against the promises. It
read the dashboard, the Beryl web app and the project templates only for how they print text.

It found no leaked credit or storage accounting, no request with two outcomes or none apart from the first row below, no
event that reaches a revoked subscriber or one of an earlier service, and no effect of prefetching on a result.

## Fixed

| Severity | Finding | Fix | Test |
|---|---|---|---|
| Critical | One faulty replica could get a certified `Rejected` for a delegated request that ran. The ID covers the device but not the signer, so the replica could sign the same ID with its own key. The copy's signatures verified, and its `InvalidRequest` leaf had the ID and the nonce of the original. The user would pay again. | A block ignores a request whose signer is not its device | `copy_with_another_signer_gets_no_outcome_under_the_id_of_a_delegated_request` |
| High | The query cache kept a result that had read `get_one_way_failure_count`, which changes without a storage write. The certified read was stale, and a restarted replica computed another header. | Such a query is not cached | `repeated_query_follows_the_count_of_failed_one_way_calls` |
| High | During an export, one transaction could save up to twice the service's storage as preimages, in the memory of one block and again in each replay. A deletion costs 1,000 fuel for a value of any size. | At most 32 MiB per transaction; beyond that the snapshot ends | `transaction_that_deletes_many_large_values_ends_the_snapshot_and_not_the_memory_bound` |
| Medium | After `ExpiryTooLate`, both clients signed a second request with the same idempotency key and returned its `Rejected`. A rejection frees the key, so the first request could still run. | They return the error of the clock | The tests of a wrong clock in Rust and TypeScript |
| Medium | An import continued any staged one with the same checksum, and so took its module and formats. A controller could leave its own module for the owner's restore. | The whole plan must be equal | `import_does_not_continue_one_that_was_staged_with_another_module` |
| Medium | The cursor of a listing was the 257th name, whoever managed it. So any key could enumerate all services, and use 2.6 million units of query fuel per request. | A listing visits only the key's namespaces and an index of what it controls | `listing_neither_names_nor_visits_the_services_of_other_keys` |
| Low | The comparison of two schemas queued a path of up to 768 bytes per pair for 80 fuel, which allowed several hundred MB. | One unit per byte | `queued_paths_cost_fuel` |
| Low | `ssc lookup` with a delegation printed the request ID of the device instead of the account. | `Client::get_account` | `two_devices_retry_one_payment_and_manage_nothing` |

## Options

- **The forged copy.** Hashing the signer into the ID would separate the two requests, but a lookup by the account or by
  another device would then need the signer too. Declaring the batch invalid would also work, but execution would still
  depend on a check in another crate. Ignoring the copy costs one comparison per delegated request.
- **The cursor.** Replicated state holds no secret with which to encrypt it, and a scan without a bound would have to reach
  the next managed name. The index costs one write per controller.

## Fixed later

| Finding | Fix | Test |
|---|---|---|
| Events, logs and service records counted against no capacity | They count, and a deletion erases the events | `capacity.rs` |
| A write or deletion read an old value of up to 1 MiB for 1,000 fuel | It pays what a read of that value costs | `write_and_deletion_pay_for_reading_the_old_value` |
| Any caller could fill a service's share of the idempotency keys | Beyond half of it, an account gets half of the rest, and updates without effects get nothing | `one_account_cannot_block_the_keys_of_another`, `fresh_accounts_without_effects_cannot_block_the_keys_of_another` |
| Controllers outlasted the grant of the key that set them | Each names the owner at the root of its chain | `controllers_end_with_the_grant_of_the_owner_that_added_them` |
| The cursor of a trace named a service with a queue | Queues are visited in the order of the digests of their names. A digest only confirms a guess, as a call does | `trace_cursor_names_no_service` |

- **Counting a ring.** Expiry buckets would count overwritten events for a day: 345 GB for 20,000 events of 200 B per second.
  Reading the overwritten record costs a read per event, and finds nothing once it has expired. Two counters, for the current
  and the previous pass, need no read and no further write, but count up to two rings.
- **A bound per account** alone stops nobody, because accounts are free, and it costs each keyed update a write. So accounts are
  counted only in a contended share, and there the service decides who is worth a key: by letting the update have an effect.
  The caller of any other update gets `StorageFull` in place of the `Err`, because an `Err` promises that no retry runs.

## Open

| Severity | Finding |
|---|---|
| Low | Fresh accounts can fill the idempotency share of a service that lets any account change its state. Several services with half-full shares shrink those of the others. |
| Low | A retry under an idempotency key does not run the service. A device that the service refuses can read an outcome if it guesses the key and the argument, or occupy a predictable key. A key per device would end retries from another device. |
| Low | A lookup by a device has no scope, because a request record does not name its service. It needs the reference. |
| Low | Any key can make a trace scan about 6 MiB per block without fuel. |
| Low | Pins outlast the grant of the key that set them. Any caller that makes a service fail 512 times overwrites its log. |

## Random tests

The random execution test now mixes retries under idempotency keys, devices, imports, controllers, subscriptions, revocations
and a repeated public query. The `execution` fuzz target has records for the same actions, and its guest has the new imports.

Neither found a further fault: 216 seeds passed, and so did 202,776 inputs in 300 s on a loaded host. The default six seeds
catch the stale query cache. They first missed a planted fault that frees a key after a committed failure, because keyed
calls went through `forward`, which replies when its callee fails. Half of them now call the failing method directly.

The fuzz target ran out of its 2 GB after 167,565 inputs. It never commits, and only a commit frees writes that were rolled
back. With a new fixture every 10,000 inputs it peaks at 250 MB.
