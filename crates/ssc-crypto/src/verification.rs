//! Ed25519 verification under the rules of ZIP-215, which give the same verdict alone and in a batch.

use chacha20::ChaCha20Rng;
use chacha20::rand_core::SeedableRng;
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use sha2::{Digest as _, Sha256};
use ssc_types::SignedStatement;

/// Returns whether the signature of `signed` is valid.
pub fn verify_signature(signed: &SignedStatement) -> bool {
    VerificationKey::try_from(signed.key.0)
        .and_then(|key| key.verify(&signed.signature.to_bytes().into(), &signed.statement))
        .is_ok()
}

/// Returns whether all signatures are valid, at a fraction of the cost of verifying each alone.
pub fn verify_signatures(statements: &[SignedStatement]) -> bool {
    match statements {
        [] => true,
        [signed] => verify_signature(signed),
        _ => verify_batch(statements),
    }
}

/// The coefficients of the batch equation derive from a hash of the whole batch. A signer therefore cannot choose
/// signatures after the coefficients, and verification needs no random generator.
fn verify_batch(statements: &[SignedStatement]) -> bool {
    let mut verifier = batch::Verifier::new();
    let mut transcript = Sha256::new_with_prefix(b"ssc1 batch verification");
    for SignedStatement { key, statement, signature } in statements {
        let signature = signature.to_bytes();
        transcript.update(key.0);
        transcript.update(statement);
        transcript.update(signature);
        verifier.queue((VerificationKeyBytes::from(key.0), signature.into(), statement));
    }
    verifier.verify(ChaCha20Rng::from_seed(transcript.finalize().into())).is_ok()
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
    use ssc_types::PublicKey;

    use super::*;
    use crate::SigningKey;

    fn sign_statements(count: u8) -> Vec<SignedStatement> {
        let sign_statement = |index: u8| {
            let key = SigningKey::from_seed([index % 7; 32]);
            SignedStatement { key: key.get_public_key(), statement: [index; 59], signature: key.sign(&[index; 59]) }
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
                forged[index].statement[3] ^= 1;
                assert!(!verify_signatures(&forged));
                assert_eq!(find_invalid_signatures(&forged), [index]);
            }
        }
    }

    #[test]
    fn small_order_points_get_the_same_verdict_alone_and_batched() {
        let mut statements = sign_statements(3);
        statements.push(SignedStatement { key: PublicKey([0; 32]), statement: [1; 59], signature: [0; 64].into() });
        assert!(verify_signature(&statements[3]) && verify_signatures(&statements));
        statements[3].signature = [0xff; 64].into();
        assert!(!verify_signature(&statements[3]) && !verify_signatures(&statements));
    }
}
