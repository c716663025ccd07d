//! The first frame in each direction, and the check that authenticates a connection.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use ssc_crypto::RegistryHistory;
use ssc_types::{
    ClusterId, FIRST_UPGRADABLE_VERSION, JOINING_MEMBER_OFFSET, MAX_GROUP_COUNT, PublicKey, Registry, RegistryPosition,
    ReplicaId, codec,
};

use crate::{Remote, TransportError};

/// The oldest protocol version whose clients and groups this build can talk to.
pub const OLDEST_PEER_VERSION: u16 = 4;
/// The size limit of the first frame. It leaves room for later versions, whose mismatch is then reported by name.
pub(crate) const MAX_HELLO_BYTES: usize = 1024 + 7 * MAX_GROUP_COUNT;

const MAGIC: &[u8; 3] = b"ssc";
/// If both sides set it, a replica grants credit to a client or to a replica of another group, which waits for that.
const CREDIT_FLAG: u8 = 1;

/// The execution rules of a replica: its protocol version and its execution fingerprint.
pub(crate) type Rules = (u32, u64);

/// What follows the oldest version. **Its encoding is frozen**, because builds of different versions exchange it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    cluster: ClusterId,
    /// With its execution fingerprint.
    pub(crate) replica: Option<(ReplicaId, u64)>,
    pub(crate) position: RegistryPosition,
    /// The protocol version of the sender.
    pub(crate) version: u32,
    /// The first byte holds flags. The other bytes and unknown flags are for later versions.
    extensions: Bytes,
}

impl Hello {
    pub(crate) fn supports_credit(&self) -> bool {
        self.extensions.first().is_some_and(|flags| flags & CREDIT_FLAG != 0)
    }
}

/// Returns the hello of `replica`, or of a client if it is `None`.
pub(crate) fn encode_hello(
    history: &RegistryHistory,
    replica: Option<ReplicaId>,
    (version, fingerprint): Rules,
) -> Bytes {
    let (cluster, position) = (history.get_registry().cluster, history.get_position().clone());
    let hello = Hello {
        cluster,
        replica: replica.map(|id| (id, fingerprint)),
        position,
        version,
        extensions: Bytes::from_static(&[CREDIT_FLAG]),
    };
    codec::encode(&(MAGIC, OLDEST_PEER_VERSION.to_le_bytes(), hello))
}

/// Decodes `hello`, if its range of versions overlaps the one that ends at `own_version`.
pub(crate) fn decode_hello(
    expected_cluster: ClusterId,
    own_version: u32,
    hello: &[u8],
) -> Result<Hello, TransportError> {
    let (oldest_version, body) =
        hello.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or(TransportError::MalformedHello)?;
    let oldest_version = u16::from_le_bytes(*oldest_version).into();
    // Earlier versions name their only version here, and have another body.
    if !(FIRST_UPGRADABLE_VERSION..=own_version).contains(&oldest_version) {
        return Err(TransportError::VersionMismatch { own_version, remote_version: oldest_version });
    }
    let hello: Hello = codec::decode(body).map_err(|_| TransportError::MalformedHello)?;
    if hello.version < OLDEST_PEER_VERSION.into() {
        return Err(TransportError::VersionMismatch { own_version, remote_version: hello.version });
    }
    if hello.cluster != expected_cluster {
        return Err(TransportError::ClusterMismatch { expected: expected_cluster, actual: hello.cluster });
    }
    Ok(hello)
}

/// What the remote side has named in its hello and proved in TLS.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub(crate) replica: Option<ReplicaId>,
    pub(crate) proved_key: Option<PublicKey>,
    pub(crate) rules: Rules,
}

impl Claim {
    /// Checks that a member of the group of `local` has the same rules. Groups only exchange streams, whose versions differ
    /// during an upgrade.
    pub(crate) fn check_rules(self, local: Option<ReplicaId>, expected: Rules) -> Result<(), TransportError> {
        match self.replica.zip(local) {
            Some((remote, local)) if remote.group == local.group && self.rules != expected => {
                Err(TransportError::ExecutionMismatch { expected, actual: self.rules })
            }
            _ => Ok(()),
        }
    }

    /// Returns the identity of the remote side under `registry`, for the endpoint of the `local` replica and key.
    ///
    /// A joining member names the ID that it will have. Only its group accepts it, under the ID with the offset.
    pub(crate) fn authenticate(
        self,
        registry: &Registry,
        local: Option<(ReplicaId, PublicKey)>,
        dialed_replica: Option<ReplicaId>,
    ) -> Result<Remote, TransportError> {
        if let Some(expected) = dialed_replica
            && self.replica != Some(expected)
        {
            let actual = self.replica.map_or(Remote::Client, Remote::Replica);
            return Err(TransportError::ReplicaMismatch { expected, actual });
        }
        let Some(replica) = self.replica else { return Ok(Remote::Client) };
        let acceptor = local.filter(|_| dialed_replica.is_none());
        if let Some((id, key)) = acceptor
            && registry.get_member(id).is_none_or(|member| member.key != key)
        {
            return Err(TransportError::NotAMember(id));
        }
        let has_key = |id: &ReplicaId| registry.get_peer(*id).is_some_and(|peer| Some(peer.key) == self.proved_key);
        let member_id = Some(replica).filter(|id| id.member < JOINING_MEMBER_OFFSET);
        let joining_id = member_id
            .filter(|_| acceptor.is_some_and(|(id, _)| id.group == replica.group))
            .map(|id| ReplicaId { member: id.member + JOINING_MEMBER_OFFSET, ..id });
        member_id
            .into_iter()
            .chain(joining_id)
            .find(has_key)
            .map(Remote::Replica)
            .ok_or(TransportError::KeyMismatch(replica))
    }
}

#[cfg(test)]
mod tests {
    use ssc_types::GroupId;

    use super::*;

    #[test]
    fn encoding_matches_the_protocol_page() {
        let (mut registry, _) = ssc_crypto::deal_cluster(&[1, 1], |_| String::new(), [1; 32]);
        registry.cluster = ClusterId([0x11; 16]);
        let prefix = [&b"ssc\x04\x00"[..], &[0x11; 16]].concat();
        assert_eq!(
            encode_hello(&registry.clone().into(), None, (4, 9)),
            [&prefix[..], b"\x00\x01\x00\x04\x01\x01"].concat()
        );
        (registry.version, registry.groups[1].epoch) = (5, 7);
        let hello = encode_hello(&registry.into(), Some(ReplicaId { group: GroupId(300), member: 2 }), (5, 9));
        assert_eq!(hello, [&prefix[..], b"\x01\xac\x02\x02\x09\x05\x01\x01\x07\x05\x01\x01"].concat());
    }

    #[test]
    fn protocol_page_names_the_current_version() {
        let page = include_str!("../../../docs/protocol.md");
        for expected in [
            format!("This is version {} of the protocol", ssc_types::PROTOCOL_VERSION),
            format!("oldest_version: [2] (little-endian, {OLDEST_PEER_VERSION})"),
        ] {
            assert!(page.contains(&expected), "docs/protocol.md lacks {expected:?}");
        }
    }

    #[test]
    fn other_versions_and_malformed_hellos_are_named() {
        let (registry, _) = ssc_crypto::deal_cluster(&[1], |_| String::new(), [1; 32]);
        let decode = |hello: &[u8]| decode_hello(registry.cluster, 4, hello).map(drop).unwrap_err();
        assert_eq!(
            decode(b"ssc\x01\x00anything").to_string(),
            "the remote side needs protocol version 1; expected versions 4 to 4; see docs/upgrading.md"
        );
        let hello = encode_hello(&registry.clone().into(), Some(ReplicaId { group: GroupId(0), member: 0 }), (5, 9));
        assert!(matches!(decode(&[b"ssc\x05\x00", &hello[5..]].concat()), TransportError::VersionMismatch { .. }));
        let extended_hello = [&hello[..hello.len() - 2], b"\x02ab"].concat();
        for (extensions, expected) in [(&b"\x00"[..], false), (b"\x01\x02", false), (b"\x01\x01", true)] {
            let hello = decode_hello(registry.cluster, 4, &[&hello[..hello.len() - 2], extensions].concat());
            assert_eq!(hello.unwrap().supports_credit(), expected);
        }
        assert_eq!(decode_hello(registry.cluster, 4, &extended_hello).unwrap().version, 5);
        assert!((0..hello.len()).all(|length| matches!(decode(&hello[..length]), TransportError::MalformedHello)));
    }
}
