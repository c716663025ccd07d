//! Anonymous updates, sent as a provider sends webhooks: the guest verifies their signature and deduplicates them by their ID.
//!
//! A request runs at most once, however often it is submitted. But an unsigned request with another nonce or expiry is a new
//! one, which anybody who has seen the argument can send. So each such forgery explains one further run, and nothing else does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use ssc_types::{Action, Bytes, GroupId, Request, ServiceName, codec};

use crate::guest::{InvocationId, decode_words};

static PROVIDER_KEY: LazyLock<Ed25519KeyPair> =
    LazyLock::new(|| Ed25519KeyPair::from_seed_unchecked(&[1; 32]).expect("the seed has 32 bytes"));

/// The reply of the guest to an update that it has already seen.
pub const DUPLICATE_REPLY: &[u8] = b"h";

pub fn get_provider_key() -> &'static [u8] {
    PROVIDER_KEY.public_key().as_ref()
}

/// Returns `argument`, followed by the signature of the padded name of `service` and itself.
pub fn sign_argument(service: &ServiceName, argument: &[u8]) -> Vec<u8> {
    let message = [format!("{:\0<16}", service.as_str()).as_bytes(), argument].concat();
    [argument, PROVIDER_KEY.sign(&message).as_ref()].concat()
}

/// The encodings of the anonymous updates with a valid signature that only a Byzantine replica has sent, by invocation.
#[derive(Clone, Debug, Default)]
pub struct Forgeries(BTreeMap<InvocationId, BTreeSet<(GroupId, Bytes)>>);

impl Forgeries {
    /// Records the forgeries of a replica of `group` that has sent the requests `sent` instead of `original`.
    pub fn record_requests(&mut self, group: GroupId, original: &[Request], sent: &[Request]) {
        for request in sent.iter().filter(|request| request.get_sender().is_none() && !original.contains(request)) {
            if let Action::Update(call) = &request.action
                && original.iter().any(|original| original.action == request.action)
            {
                self.0.entry(decode_words(&call.argument)[0]).or_default().insert((group, codec::encode(request)));
            }
        }
    }

    pub fn count_forgeries(&self, id: InvocationId) -> usize {
        self.0.get(&id).map_or(0, BTreeSet::len)
    }
}
