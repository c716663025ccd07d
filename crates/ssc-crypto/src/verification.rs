//! Ed25519 verification under the rules of ZIP-215, which give the same verdict alone and in a batch. Unlike
//! ZIP-215, it accepts no signature under a key of small order.
//!
//! The library selects AVX-512, NEON or portable arithmetic at run time. It signs `length ‖ namespace ‖ message`,
//! which is the layout of a [`ssc_types::Statement`].

use chacha20::ChaCha20Rng;
use chacha20::rand_core::SeedableRng;
use commonware_codec::{Copying, DecodeExt as _};
use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use sha2::{Digest as _, Sha256};
use ssc_types::{STATEMENT_NAMESPACE, SignedStatement};

/// Fewer signatures than this are faster to verify alone.
const MIN_BATCH_SIZE: usize = 5;

fn convert_signed(signed: &SignedStatement) -> (VerifyingKey, Signature) {
    let key = VerifyingKey::decode(Copying(&signed.key.0));
    let signature = Signature::decode(Copying(&signed.signature.to_bytes()));
    (key.expect("any 32 bytes decode"), signature.expect("any 64 bytes decode"))
}

/// Returns whether the signature of `signed` is valid.
pub fn verify_signature(signed: &SignedStatement) -> bool {
    let (key, signature) = convert_signed(signed);
    signed.key.check_order().is_ok() && key.verify(STATEMENT_NAMESPACE, signed.statement.get_content(), &signature)
}

/// Returns whether all signatures are valid, at a fraction of the cost of verifying each alone.
pub fn verify_signatures(statements: &[SignedStatement]) -> bool {
    if statements.len() < MIN_BATCH_SIZE { statements.iter().all(verify_signature) } else { verify_batch(statements) }
}

/// The coefficients of the batch equation derive from a hash of the whole batch. A signer therefore cannot choose
/// signatures after the coefficients, and verification needs no random generator.
fn verify_batch(statements: &[SignedStatement]) -> bool {
    let mut transcript = Sha256::new_with_prefix(b"ssc1 batch verification");
    for SignedStatement { key, statement, signature } in statements {
        if key.check_order().is_err() {
            return false;
        }
        transcript.update(key.0);
        transcript.update(&statement[..]);
        transcript.update(signature.to_bytes());
    }
    let items: Vec<_> = statements.iter().map(|signed| (convert_signed(signed), &signed.statement)).collect();
    VerifyingKey::verify_batch(
        &mut ChaCha20Rng::from_seed(transcript.finalize().into()),
        &items,
        |_, ((public_key, signature), statement)| BatchEntry {
            namespace: STATEMENT_NAMESPACE,
            message: statement.get_content(),
            public_key,
            signature,
        },
        &Sequential,
    )
}

/// Returns the indices of the invalid signatures, in increasing order.
///
/// If the whole batch fails, it is split into chunks, and the signatures of a failing chunk are verified alone. The
/// worst case is thus two batched verifications and one single verification per signature; repeated bisection would
/// cost a logarithmic factor more when most signatures are invalid.
pub fn find_invalid_signatures(statements: &[SignedStatement]) -> Vec<usize> {
    const CHUNK_SIZE: usize = 16;
    if verify_signatures(statements) {
        return Vec::new();
    }
    let chunks = statements.chunks(CHUNK_SIZE).enumerate();
    chunks
        .filter(|(_, chunk)| chunk.len() == statements.len() || !verify_signatures(chunk))
        .flat_map(|(chunk_index, chunk)| (chunk_index * CHUNK_SIZE..).zip(chunk))
        .filter_map(|(index, signed)| (!verify_signature(signed)).then_some(index))
        .collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use ssc_types::{Digest, PublicKey, Purpose, Scope, Statement};

    use super::*;
    use crate::SigningKey;

    fn build_statement(index: u8) -> Statement {
        Scope::default().build_statement(Purpose::Request, &Digest([index; 32]))
    }

    fn sign_statements(count: u8) -> Vec<SignedStatement> {
        let sign_statement = |index: u8| {
            let key = SigningKey::from_seed([index % 7; 32]);
            SignedStatement {
                key: key.get_public_key(),
                statement: build_statement(index),
                signature: key.sign(&build_statement(index)),
            }
        };
        (0..count).map(sign_statement).collect()
    }

    #[test]
    fn invalid_signatures_are_found_at_any_index() {
        assert!(verify_signatures(&[]));
        for count in [1, 2, 16, 17, 50] {
            let statements = sign_statements(count);
            assert_eq!(find_invalid_signatures(&statements), []);
            for index in 0..statements.len() {
                let mut forged = statements.clone();
                forged[index].statement = build_statement(255);
                assert!(!verify_signatures(&forged));
                assert_eq!(find_invalid_signatures(&forged), [index]);
            }
        }
    }

    #[test]
    fn zero_key_is_refused_alone_and_batched() {
        let mut statements = sign_statements(8);
        statements.push(SignedStatement {
            key: PublicKey([0; 32]),
            statement: build_statement(1),
            signature: [0; 64].into(),
        });
        assert!(!verify_signature(&statements[8]) && !verify_signatures(&statements));
    }

    /// Encodings of points of small order, canonical and not, and of field elements at the modulus.
    fn list_edge_encodings() -> Vec<[u8; 32]> {
        let torsion = curve25519_dalek::constants::EIGHT_TORSION.map(|point| point.compress().0);
        let near_modulus = (0xec..=0xff).map(|low| std::array::from_fn(|index| if index == 0 { low } else { 0xff }));
        let flip_sign = |mut bytes: [u8; 32]| {
            bytes[31] ^= 0x80;
            bytes
        };
        torsion.into_iter().chain(near_modulus).flat_map(|bytes| [bytes, flip_sign(bytes)]).collect()
    }

    /// Returns the verdict of ZIP-215.
    fn assert_same_verdict_as_zebra(signed: SignedStatement) -> bool {
        let is_valid = ed25519_zebra::VerificationKey::try_from(signed.key.0)
            .and_then(|key| key.verify(&signed.signature.to_bytes().into(), &signed.statement))
            .is_ok();
        let point = curve25519_dalek::edwards::CompressedEdwardsY(signed.key.0).decompress();
        let has_small_order = point.is_some_and(|point| point.is_small_order());
        assert_eq!(signed.key.check_order().is_err(), has_small_order, "{signed:?}");
        let expected = is_valid && !has_small_order;
        assert_eq!(verify_signature(&signed), expected, "{signed:?}");
        assert_eq!(verify_signatures(&[sign_statements(8), vec![signed]].concat()), expected, "{signed:?}");
        is_valid
    }

    #[test]
    fn edge_encodings_get_the_verdict_of_an_independent_implementation() {
        let encodings = list_edge_encodings();
        let mut valid_count = 0;
        for (key, commitment) in encodings.iter().flat_map(|key| encodings.iter().map(move |other| (key, other))) {
            let signature: [u8; 64] = [*commitment, [0; 32]].as_flattened().try_into().unwrap();
            let signed =
                SignedStatement { key: PublicKey(*key), statement: build_statement(1), signature: signature.into() };
            valid_count += usize::from(assert_same_verdict_as_zebra(signed));
        }
        assert!(valid_count >= 196, "ZIP-215 accepts 14 encodings of small order, but {valid_count} pairs are valid");
    }

    proptest! {
        #[test]
        fn mutated_signatures_get_the_verdict_of_an_independent_implementation(seed: [u8; 32], bit in 0..1024usize) {
            let key = SigningKey::from_seed(seed);
            let (mut public_key, mut signature) = (key.get_public_key(), key.sign(&build_statement(2)).to_bytes());
            if let Some(byte) = signature.iter_mut().chain(&mut public_key.0).nth(bit / 8) {
                *byte ^= 1 << (bit % 8);
            }
            let signed = SignedStatement { key: public_key, statement: build_statement(2), signature: signature.into() };
            prop_assert_eq!(assert_same_verdict_as_zebra(signed), bit >= 768);
        }
    }
}
