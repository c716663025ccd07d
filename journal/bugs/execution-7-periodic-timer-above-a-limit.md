# execution-7: a periodic timer is lost above a storage limit

**Found by** a model, as the tester "execution".

**Symptom.** A timer that only set itself again failed with `StorageFull` while its service was above its quota.

**Cause.** The start of a timer freed its size before the transaction, so its successor looked like growth.

**Fix.** Growth up to that size passes both storage limits.

**Test.** `periodic_timer_continues_above_the_storage_limits` in `ssc-execution`.

**Cost.** None.
