# known-24: Beryl keeps a transfer to a missing profile debited

**Found by** a model, as the tester "known".

**Symptom.** After an abort of the payments invocation, `settle_transfer` replied `Unknown` for ever.

**Cause.** A rejection of `cancel_transfer` counted as unknown. It proves nothing by itself: the profile could be created before the credit arrives.

**Fix.** The sender then asks the payments service of that transfer, whose call follows the credit in order. If that is rejected with `NoSuchService`, the sender refunds.

**Test.** `transfer_to_a_missing_profile_is_refunded_although_payments_is_aborted`.

**Cost.** One more write and removal per transfer. A credit to a profile that an operator has deleted since is refunded too.
