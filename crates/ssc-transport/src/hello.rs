//! The first frame in each direction, and the check that authenticates a connection.

use bytes::Bytes;
use ssc_types::{ClusterId, PublicKey, Registry, ReplicaId, codec};

use crate::{Remote, TransportError};

/// The version of the connection protocol and of all messages on it.
pub const PROTOCOL_VERSION: u16 = 1;
/// The size limit of the first frame. It leaves room for later versions, whose mismatch is then reported by name.
pub(crate) const MAX_HELLO_BYTES: usize = 1024;

const MAGIC: &[u8; 3] = b"ssc";

/// Returns the hello of `replica`, or of a client if it is `None`.
pub(crate) fn encode_hello(cluster: ClusterId, replica: Option<ReplicaId>) -> Bytes {
    codec::encode(&(MAGIC, PROTOCOL_VERSION.to_le_bytes(), cluster, replica))
}

/// Returns the identity of the remote side, which sent `hello` and proved `proved_key` in TLS.
pub(crate) fn verify_hello(
    registry: &Registry,
    hello: &[u8],
    proved_key: Option<PublicKey>,
    dialed_replica: Option<ReplicaId>,
) -> Result<Remote, TransportError> {
    let (version, body) =
        hello.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or(TransportError::MalformedHello)?;
    let version = u16::from_le_bytes(*version);
    if version != PROTOCOL_VERSION {
        return Err(TransportError::VersionMismatch(version));
    }
    let (cluster, replica): (ClusterId, Option<ReplicaId>) =
        codec::decode(body).map_err(|_| TransportError::MalformedHello)?;
    if cluster != registry.cluster {
        return Err(TransportError::ClusterMismatch { expected: registry.cluster, actual: cluster });
    }
    let remote = replica.map_or(Remote::Client, Remote::Replica);
    if let Some(expected) = dialed_replica
        && replica != Some(expected)
    {
        return Err(TransportError::ReplicaMismatch { expected, actual: remote });
    }
    if let Some(replica) = replica
        && registry.get_member(replica).is_none_or(|member| Some(member.key) != proved_key)
    {
        return Err(TransportError::KeyMismatch(replica));
    }
    Ok(remote)
}

#[cfg(test)]
mod tests {
    use ssc_types::GroupId;

    use super::*;

    const REPLICA: ReplicaId = ReplicaId { group: GroupId(0), member: 0 };

    #[test]
    fn encoding_matches_the_protocol_page() {
        let (cluster, replica) = (ClusterId([0x11; 16]), ReplicaId { group: GroupId(300), member: 2 });
        assert_eq!(encode_hello(cluster, None), [&b"ssc\x01\x00"[..], &[0x11; 16], b"\x00"].concat());
        assert_eq!(
            encode_hello(cluster, Some(replica)),
            [&b"ssc\x01\x00"[..], &[0x11; 16], b"\x01\xac\x02\x02"].concat()
        );
    }

    #[test]
    fn other_versions_and_malformed_hellos_are_named() {
        let (registry, _) = ssc_crypto::deal_cluster(&[1], |_| String::new(), [1; 32]);
        let verify = |hello: &[u8]| verify_hello(&registry, hello, None, None).unwrap_err();
        assert_eq!(
            verify(b"ssc\x02\x00anything").to_string(),
            "the remote side uses protocol version 2; expected version 1"
        );
        let hello = encode_hello(registry.cluster, Some(REPLICA));
        assert!(matches!(verify(&hello), TransportError::KeyMismatch(REPLICA)));
        assert!((0..hello.len()).all(|length| matches!(verify(&hello[..length]), TransportError::MalformedHello)));
    }
}
