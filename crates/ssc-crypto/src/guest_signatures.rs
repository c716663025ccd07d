//! The signatures that a service can verify. The verdict is part of execution, so it may depend on no platform.
//!
//! Keys have one encoding without ASN.1, so no parser's leniency decides it. Ed25519 follows RFC 8032, with the cofactor
//! and only canonical points; as for requests, a key of small order is invalid.

use aws_lc_rs::signature::{self, ParsedPublicKey, RsaParameters, RsaPublicKeyComponents};
use ssc_types::PublicKey;

/// The size of the largest RSA modulus.
pub const MAX_MODULUS_BYTES: usize = 512;
const MIN_MODULUS_BITS: usize = 2048;
const RSA_EXPONENT: &[u8] = &[1, 0, 1];

/// An algorithm of the import `verify_signature`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignatureAlgorithm {
    /// The key has 32 bytes.
    Ed25519,
    /// The key is an uncompressed point, and the signature has 64 bytes.
    EcdsaP256Sha256,
    /// The key is an uncompressed point, and the signature is in DER.
    EcdsaP256Sha256Der,
    /// The key is the modulus.
    RsaPkcs1Sha256,
    /// The key is the modulus.
    RsaPssSha256,
}

impl SignatureAlgorithm {
    /// The index of an algorithm is its value in the guest ABI.
    pub const ALL: [Self; 5] =
        [Self::Ed25519, Self::EcdsaP256Sha256, Self::EcdsaP256Sha256Der, Self::RsaPkcs1Sha256, Self::RsaPssSha256];

    /// Returns whether `signature` is valid, or `None` if `key` is invalid.
    pub fn verify_message(self, key: &[u8], message: &[u8], signature: &[u8]) -> Option<bool> {
        let verify_ecdsa = |algorithm: &'static signature::EcdsaVerificationAlgorithm| {
            let is_uncompressed = key.len() == 65 && key[0] == 4;
            let key = ParsedPublicKey::new(algorithm, is_uncompressed.then_some(key)?).ok()?;
            Some(key.verify_sig(message, signature).is_ok())
        };
        let verify_rsa = |parameters: &RsaParameters| {
            let bit_count = 8 * key.len() - key.first().filter(|byte| **byte != 0)?.leading_zeros() as usize;
            let is_valid = bit_count >= MIN_MODULUS_BITS && key.len() <= MAX_MODULUS_BYTES && key.last()? % 2 == 1;
            let key = is_valid.then_some(RsaPublicKeyComponents { n: key, e: RSA_EXPONENT })?;
            Some(key.verify(parameters, message, signature).is_ok())
        };
        match self {
            Self::Ed25519 => verify_ed25519(key, message, signature),
            Self::EcdsaP256Sha256 => verify_ecdsa(&signature::ECDSA_P256_SHA256_FIXED),
            Self::EcdsaP256Sha256Der => verify_ecdsa(&signature::ECDSA_P256_SHA256_ASN1),
            Self::RsaPkcs1Sha256 => verify_rsa(&signature::RSA_PKCS1_2048_8192_SHA256),
            Self::RsaPssSha256 => verify_rsa(&signature::RSA_PSS_2048_8192_SHA256),
        }
    }
}

fn verify_ed25519(key: &[u8], message: &[u8], signature: &[u8]) -> Option<bool> {
    PublicKey(key.try_into().ok().filter(is_canonical_point)?).check_order().ok()?;
    let key = ed25519_zebra::VerificationKey::try_from(key).ok()?;
    let signature = ed25519_zebra::Signature::from_slice(signature)
        .ok()
        .filter(|signature| is_canonical_point(signature.r_bytes()));
    Some(signature.is_some_and(|signature| key.verify(&signature, message).is_ok()))
}

/// Applies the two rules of RFC 8032, section 5.1.3, that ZIP-215 omits: y is below p = 2^255 - 19, and x = 0 has no sign.
fn is_canonical_point(encoding: &[u8; 32]) -> bool {
    const PRIME: (u128, u128) = (u128::MAX >> 1, u128::MAX - 18);
    let [low, high] = [0, 1].map(|index| u128::from_le_bytes(encoding.as_chunks().0[index]));
    let (y, has_sign) = ((high & u128::MAX >> 1, low), high >> 127 == 1);
    y < PRIME && !(has_sign && [(0, 1), (PRIME.0, PRIME.1 - 1)].contains(&y))
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::digest::{SHA512, digest};
    use curve25519_dalek::Scalar;
    use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

    use super::*;

    #[test]
    fn ed25519_accepts_only_the_canonical_encoding_of_a_point() {
        // The secret scalar is 1 and `R` is the identity, so `S` is the challenge.
        let key = ED25519_BASEPOINT_COMPRESSED.0;
        let build_point = |first: u8, middle: u8, last: u8| [&[first][..], &[middle; 30], &[last]].concat();
        for (point, is_canonical) in
            [(build_point(1, 0, 0), true), (build_point(1, 0, 0x80), false), (build_point(0xee, 0xff, 0x7f), false)]
        {
            let challenge = digest(&SHA512, &[&point, &key[..], b"message"].concat());
            let scalar = Scalar::from_bytes_mod_order_wide(challenge.as_ref().try_into().unwrap());
            assert_eq!(
                verify_ed25519(&key, b"message", &[&point, &scalar.to_bytes()[..]].concat()),
                Some(is_canonical)
            );
        }
    }
}
