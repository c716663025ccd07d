//! Reads the summary of each service's whole state.

use std::sync::Arc;

use anyhow::Result;
use indicatif::ProgressBar;

use super::Deployment;
use super::wire::{BalanceSum, Head, decode_cbor};
use crate::history::ServiceAudit;
use crate::population::{ServiceIndex, ServiceType};
use crate::tasks::run_concurrently;

impl Deployment {
    /// Returns the audit of each service, or the reason why it did not answer.
    pub async fn audit_services(self: &Arc<Self>, progress: &ProgressBar) -> Result<Vec<Result<ServiceAudit>>> {
        // After one failure the rest of its group is skipped, so a group that stays down costs one timeout.
        let group_errors: Arc<[_]> = (0..self.group_count).map(|_| std::sync::OnceLock::new()).collect();
        let audit_service = |service: ServiceIndex| {
            let (this, group_errors) = (self.clone(), group_errors.clone());
            async move {
                let first_error = &group_errors[this.service_groups[service as usize].to_index()];
                if let Some(error) = first_error.get() {
                    return Ok(Err(anyhow::anyhow!("an earlier audit in its group failed: {error}")));
                }
                Ok(this.audit_service(service).await.inspect_err(|error| drop(first_error.set(format!("{error:#}")))))
            }
        };
        let services = 0..self.population.get_service_count();
        progress.set_length(services.len() as u64);
        run_concurrently(services.map(audit_service), (128 * self.group_count).min(4096), progress).await
    }

    /// Returns the sequence number and checksum of `service`, and its balances if it is a profile.
    pub async fn audit_service(&self, service: ServiceIndex) -> Result<ServiceAudit> {
        let name = self.get_name(service);
        let (sequence, checksum): Head = decode_cbor(&self.run_query(name, "get_head", &[0u8; 0]).await?)?;
        let mut audit = ServiceAudit { sequence, checksum, ..ServiceAudit::default() };
        let mut first_user = None;
        while self.population.locate_service(service).0 == ServiceType::Profile {
            let sum: BalanceSum = decode_cbor(&self.run_query(name, "sum_balances", &(first_user,)).await?)?;
            audit.balance = audit.balance.saturating_add(sum.balance);
            audit.unsettled_amount = sum.unsettled_amount;
            first_user = sum.next_user;
            if first_user.is_none() {
                break;
            }
        }
        Ok(audit)
    }
}
