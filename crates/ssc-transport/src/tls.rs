//! TLS 1.3 with raw Ed25519 public keys (RFC 7250).
//!
//! TLS only proves that the remote side holds the key that it presents. The hello check compares that key with the
//! registry, because only the hello tells a wrong cluster from a wrong key.

mod randomness;

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{Acceptor, AlwaysResolvesServerRawPublicKeys, ClientHello, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};
use ssc_crypto::SigningKey;
use ssc_types::PublicKey;

/// The DER that precedes the 32 bytes of an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER that precedes the 32 bytes of an Ed25519 seed in PKCS #8 (RFC 8410).
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The configurations with which a replica accepts connections.
pub(crate) struct ServerConfigs {
    mutual: Arc<ServerConfig>,
    server_only: Arc<ServerConfig>,
}

impl ServerConfigs {
    pub(crate) fn new(key: &SigningKey) -> Result<Self, Error> {
        let resolver = Arc::new(AlwaysResolvesServerRawPublicKeys::new(convert_key(key)?));
        let builder =
            ServerConfig::builder_with_provider(build_provider()).with_protocol_versions(&[&rustls::version::TLS13])?;
        let [mutual, server_only] =
            [builder.clone().with_client_cert_verifier(RawKeyVerifier::new()), builder.with_no_client_auth()].map(
                |builder| {
                    let mut config = builder.with_cert_resolver(resolver.clone());
                    config.session_storage = Arc::new(NoServerSessionStorage {});
                    config.send_tls13_tickets = 0;
                    Arc::new(config)
                },
            );
        Ok(Self { mutual, server_only })
    }

    /// Requests a key from exactly those dialers that offer one, so that replicas and clients share one port.
    pub(crate) fn select_config(&self, hello: &ClientHello) -> Arc<ServerConfig> {
        if hello.client_cert_types().is_some() { self.mutual.clone() } else { self.server_only.clone() }
    }
}

/// The TLS state of a connection.
pub(crate) enum Session {
    /// An accepted connection whose ClientHello is incomplete.
    Accepting(Box<Acceptor>),
    /// Any other connection.
    Started(Box<rustls::Connection>),
}

/// Returns the configuration for dialing, as the replica with `key` or as a client.
pub(crate) fn build_client_config(key: Option<&SigningKey>) -> Result<Arc<ClientConfig>, Error> {
    let builder = ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(RawKeyVerifier::new());
    let mut config = match key {
        Some(key) => {
            builder.with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(convert_key(key)?)))
        }
        None => builder.with_no_client_auth(),
    };
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Ok(Arc::new(config))
}

/// Returns the key that the remote side proved in the finished handshake of `session`.
pub(crate) fn get_proved_key(session: &rustls::Connection) -> Option<PublicKey> {
    parse_public_key(session.peer_certificates()?.first()?).ok()
}

fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
            aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![&randomness::X25519Group],
        secure_random: &randomness::SystemRandom,
        ..aws_lc_rs::default_provider()
    })
}

fn convert_key(key: &SigningKey) -> Result<Arc<CertifiedKey>, Error> {
    let private_key = PrivatePkcs8KeyDer::from([SEED_PREFIX, &key.to_seed()].concat());
    let public_key = CertificateDer::from([PUBLIC_KEY_PREFIX, &key.get_public_key().0].concat());
    Ok(Arc::new(CertifiedKey::new(vec![public_key], aws_lc_rs::sign::any_eddsa_type(&private_key)?)))
}

fn parse_public_key(der: &[u8]) -> Result<PublicKey, Error> {
    let key = der.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey)
        .filter(|key| key.check_order().is_ok())
        .ok_or(Error::InvalidCertificate(CertificateError::BadEncoding))
}

/// Accepts any Ed25519 key whose holder signs the handshake.
#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

impl RawKeyVerifier {
    fn new() -> Arc<Self> {
        Arc::new(Self(aws_lc_rs::default_provider().signature_verification_algorithms))
    }
}

/// The methods that the two verifier traits of rustls have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &SubjectPublicKeyInfoDer::from(&key[..]), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_public_key(key).map(|_| ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for RawKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }

    define_signature_methods!();
}
