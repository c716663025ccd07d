//! Delegation files. They are JSON, which the TypeScript client reads and writes too, and hold no secret.

use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};
use ssc_types::{ClusterId, Delegation, DelegationTerms, PublicKey, ServicePrefix, SignedStatement, Timestamp};

use crate::FileError;

/// The JSON form of a [`Delegation`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DelegationFile {
    account: PublicKey,
    device: PublicKey,
    scope: ServicePrefix,
    is_read_only: bool,
    expiry_ms: Timestamp,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

impl From<Delegation> for DelegationFile {
    fn from(Delegation { terms, signature }: Delegation) -> Self {
        let DelegationTerms { account, device, scope, is_read_only, expiry } = terms;
        Self { account, device, scope, is_read_only, expiry_ms: expiry, signature: signature.to_bytes() }
    }
}

/// Reads a delegation file, and checks that its account has signed it for `cluster`.
pub fn load_delegation(path: &Path, cluster: ClusterId) -> Result<Delegation, FileError> {
    let bytes = fs::read(path).map_err(|error| FileError::new(path, format_args!("cannot read the file: {error}")))?;
    let file = serde_json::from_slice(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes));
    let DelegationFile { account, device, scope, is_read_only, expiry_ms, signature } =
        file.map_err(|error| FileError::new(path, format_args!("the file is not a delegation: {error}")))?;
    let (terms, signature) =
        (DelegationTerms { account, device, scope, is_read_only, expiry: expiry_ms }, signature.into());
    let signed = SignedStatement { key: account, statement: terms.build_statement(cluster), signature };
    if !ssc_crypto::verify_signature(&signed) {
        return Err(FileError::new(path, format_args!("the account has not signed these terms for cluster {cluster}")));
    }
    Ok(Delegation { terms, signature })
}
