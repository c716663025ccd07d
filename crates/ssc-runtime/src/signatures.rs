//! The import `verify_signature` and its fuel, which `journal/native-signatures.md` derives.

use ssc_crypto::{MAX_MODULUS_BYTES, SignatureAlgorithm};

use crate::guest::{Guest, Interruption, Span, create_trap};

const ED25519_FUEL: u64 = 80_000;
const P256_FUEL: u64 = 120_000;
/// For each unit of the square of the modulus size in bytes.
const RSA_FUEL: u64 = 1;
/// Each byte of the key, the message and the signature. It covers SHA-2 without instructions for it.
const INPUT_BYTE_FUEL: u64 = 4;

/// Returns 1 for a valid signature, 0 for an invalid one and -1 for an invalid key.
pub fn verify_signature(
    guest: &mut Guest,
    key: Span,
    message: Span,
    signature: Span,
    algorithm: u32,
) -> Result<i32, Interruption> {
    let Some(algorithm) = SignatureAlgorithm::ALL.get(algorithm as usize) else {
        return Err(create_trap(format!("verify_signature got the unknown algorithm {algorithm}")));
    };
    let fixed_fuel = match algorithm {
        SignatureAlgorithm::Ed25519 => ED25519_FUEL,
        SignatureAlgorithm::EcdsaP256Sha256 | SignatureAlgorithm::EcdsaP256Sha256Der => P256_FUEL,
        SignatureAlgorithm::RsaPkcs1Sha256 | SignatureAlgorithm::RsaPssSha256 => {
            RSA_FUEL * u64::from(key.length).min(MAX_MODULUS_BYTES as u64).pow(2)
        }
    };
    let input_bytes: u64 = [key, message, signature].iter().map(|span| u64::from(span.length)).sum();
    guest.fuel.charge_cost(fixed_fuel + input_bytes * INPUT_BYTE_FUEL)?;
    let memory = &guest.instance.memory;
    let verdict =
        algorithm.verify_message(key.read_from(memory)?, message.read_from(memory)?, signature.read_from(memory)?);
    Ok(verdict.map_or(-1, i32::from))
}
