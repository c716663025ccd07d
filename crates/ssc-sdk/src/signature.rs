//! Signatures of other systems, which the host verifies in native code.

use crate::host;

/// How a signature was made, and how its key is encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignatureAlgorithm {
    /// EdDSA of RFC 8032. The key has 32 bytes.
    Ed25519 = 0,
    /// ES256 as in a JWT: the signature is `r` and `s` in 64 bytes. The key is the byte 4, `x` and `y`, in 65 bytes.
    EcdsaP256Sha256 = 1,
    /// The same with a signature in DER, as WebAuthn and OpenSSL produce it.
    EcdsaP256Sha256Der = 2,
    /// RS256. The key is the big-endian modulus of 2,048 to 4,096 bits, without a leading zero byte. The exponent is 65,537.
    RsaPkcs1Sha256 = 3,
    /// PS256, whose salt has 32 bytes. The key is that of RS256.
    RsaPssSha256 = 4,
}

/// Why [`verify_signature`] has refused a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    /// The signature is malformed, or is not one of this key for this message.
    #[error("the signature is invalid")]
    InvalidSignature,
    /// The key is not encoded as [`SignatureAlgorithm`] describes, or is weak.
    #[error("the public key is invalid for the algorithm")]
    InvalidKey,
}

/// Checks that `signature` was made for `message` with the secret of `public_key`. It also works in a query.
///
/// A message can have several valid signatures, so deduplicate by the message.
pub fn verify_signature(
    algorithm: SignatureAlgorithm,
    public_key: &[u8],
    message: &[u8],
    signature: &[u8],
) -> Result<(), SignatureError> {
    match host::verify_signature(algorithm as u32, public_key, message, signature) {
        1 => Ok(()),
        0 => Err(SignatureError::InvalidSignature),
        _ => Err(SignatureError::InvalidKey),
    }
}
