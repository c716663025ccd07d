//! Prints the time of each verification that a service can ask for, from which its fuel is derived.

use std::hint::black_box;
use std::time::Instant;

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::rsa::KeySize;
use aws_lc_rs::signature::{self, EcdsaKeyPair, Ed25519KeyPair, KeyPair, RsaKeyPair, RsaPublicKeyComponents};
use ssc_crypto::SignatureAlgorithm;

fn measure_verification(algorithm: SignatureAlgorithm, key: &[u8], message: &[u8], signature: &[u8]) {
    let measure_once = |_| {
        let start_time = Instant::now();
        assert_eq!(algorithm.verify_message(black_box(key), message, signature), Some(true));
        start_time.elapsed()
    };
    let mut durations = Vec::from_iter((0..201).map(measure_once));
    durations.sort();
    println!("{algorithm:?}, key of {} B, message of {} B: median {:.1?}", key.len(), message.len(), durations[100]);
}

fn main() -> Result<(), aws_lc_rs::error::Unspecified> {
    for message in [vec![0; 100], vec![0; 1 << 20]] {
        let (key, random) = (Ed25519KeyPair::generate()?, SystemRandom::new());
        measure_verification(
            SignatureAlgorithm::Ed25519,
            key.public_key().as_ref(),
            &message,
            key.sign(&message).as_ref(),
        );
        let key = EcdsaKeyPair::generate(&signature::ECDSA_P256_SHA256_FIXED_SIGNING)?;
        let signature = key.sign(&random, &message)?;
        measure_verification(
            SignatureAlgorithm::EcdsaP256Sha256,
            key.public_key().as_ref(),
            &message,
            signature.as_ref(),
        );
        for size in [KeySize::Rsa2048, KeySize::Rsa4096] {
            let (key, mut signature) = (RsaKeyPair::generate(size)?, vec![0; size.len()]);
            key.sign(&signature::RSA_PSS_SHA256, &random, &message, &mut signature)?;
            let modulus = RsaPublicKeyComponents::<Vec<u8>>::from(key.public_key()).n;
            measure_verification(SignatureAlgorithm::RsaPssSha256, &modulus, &message, &signature);
        }
    }
    Ok(())
}
