//! Checks that exactly the admitted signers run payments and get their outcomes.

use ssc_types::RejectionReason::{IdempotencyKeyReused, NotAuthorized, ServicePaused};

use super::{Property, Violation, require};
use crate::client::Record;
use crate::devices::{DeviceStep, Intent, Signer};
use crate::guest::REPLY_HEAD_BYTES;
use crate::workload::Operation;

pub fn check_devices(records: &[Record]) -> Result<(), Violation> {
    let steps = Vec::from_iter(records.iter().filter_map(|record| match record.operation {
        Operation::DeviceStep(step) => Some((step, record)),
        _ => None,
    }));
    for (step, record) in &steps {
        let revocation =
            steps.iter().find(|(other, _)| (other.session, other.intent) == (step.session, Intent::RevokePhone));
        check_admission(step, record, revocation.expect("a session has a revocation").1)?;
        if let (Intent::Pay { amount, .. }, Some(reply)) = (step.intent, record.get_reply()) {
            let reply = &reply[REPLY_HEAD_BYTES..];
            let (run_count, is_signer_revoked, paid_amount) = (reply[0], reply[1] != 0, reply[2]);
            require!(!is_signer_revoked, Property::Authorization, "a revoked device has run {record:?}");
            require!(
                (run_count, paid_amount) == (1, amount),
                Property::Idempotency,
                "{record:?} has the reply of another run"
            );
        }
        if let key @ Some(_) = step.get_idempotency_key() {
            let same_key = steps.iter().filter(|(other, _)| other.get_idempotency_key() == key);
            check_key(record, &Vec::from_iter(same_key.map(|(_, record)| *record)))?;
        }
    }
    Ok(())
}

fn check_admission(step: &DeviceStep, record: &Record, revocation: &Record) -> Result<(), Violation> {
    let is_phone = step.signer == Signer::Phone;
    if record.is_withheld() || record.is_rejected_for(NotAuthorized) {
        let may_be_revoked = is_phone && revocation.first_start_time <= record.get_end_time();
        require!(may_be_revoked, Property::Authorization, "an admitted signer was refused: {record:?}");
        let has_key = step.get_idempotency_key().is_some();
        require!(has_key || !record.is_withheld(), Property::Authorization, "{record:?} is withheld without a key");
    } else if !record.is_rejected_for(ServicePaused) {
        let is_revoked = is_phone && revocation.get_reply().is_some() && revocation.get_end_time() < record.start_time;
        require!(
            !is_revoked || record.is_unknown_or_expired(),
            Property::Authorization,
            "a revoked device was answered: {record:?}"
        );
    }
    Ok(())
}

/// Compares `record` with all `records` that have its idempotency key.
fn check_key(record: &Record, records: &[&Record]) -> Result<(), Violation> {
    for paid in records.iter().filter(|other| other.get_reply().is_some()) {
        let is_denied = record.is_rejected_for(NotAuthorized) && paid.get_end_time() < record.start_time;
        require!(!is_denied, Property::Authorization, "{record:?} denies the payment {paid:?}");
        let is_same_reply = record.get_reply().is_none() || record.get_reply() == paid.get_reply();
        require!(is_same_reply, Property::Idempotency, "{record:?} differs from {paid:?}");
    }
    let finds_key = |record: &Record| record.is_withheld() || record.is_rejected_for(IdempotencyKeyReused);
    // An earlier request of an operation that was signed again may have run.
    let may_have_run = |other: &&Record| {
        other.first_start_time <= record.get_end_time()
            && (other.first_start_time < other.start_time
                || !(finds_key(other) || other.is_rejected_for(NotAuthorized)))
    };
    require!(
        !finds_key(record) || records.iter().any(may_have_run),
        Property::Authorization,
        "no payment has used the key of {record:?}"
    );
    Ok(())
}
