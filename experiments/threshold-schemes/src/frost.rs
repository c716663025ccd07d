//! FROST(Ed25519), through the API of `frost-ed25519` and through `ssc-crypto`.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use frost_ed25519::keys::{IdentifierList, KeyPackage, generate_with_dealer};
use frost_ed25519::round1::{SigningCommitments, commit};
use frost_ed25519::{SigningPackage, aggregate, round2};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use rand_core::OsRng;
use ssc_crypto::{deal_group_key, sign_with_shares, verify_signature, verify_signatures};
use ssc_types::{Digest, Purpose, Scope, SignedStatement, Statement};

use crate::{Costs, GROUP_COUNTS, MEMBER_COUNT, THRESHOLD, measure_us};

static STATEMENT: LazyLock<Statement> = LazyLock::new(|| build_statement(7));

fn build_statement(index: u8) -> Statement {
    Scope::default().build_statement(Purpose::Header, &Digest([index; 32]))
}

/// Both implementations produce ordinary Ed25519 signatures, so they share the cost of verification.
fn measure_verification() -> (f64, [f64; 3]) {
    let sign_certificate = |group: u8| {
        let (key, shares) = deal_group_key(MEMBER_COUNT, [group; 32]);
        let statement = build_statement(group);
        SignedStatement { key, statement, signature: sign_with_shares(&shares, &statement) }
    };
    let certificates: Vec<_> = (0..GROUP_COUNTS[2] as u8).map(sign_certificate).collect();
    let measure_batch = |group_count: usize| {
        measure_us(|| &certificates[1..group_count], |batch| assert!(verify_signatures(batch)))
            / (group_count - 1) as f64
    };
    (measure_us(|| &certificates[0], |signed| assert!(verify_signature(signed))), GROUP_COUNTS.map(measure_batch))
}

pub fn measure_production() -> Costs {
    let (_, mut keys) = deal_group_key(MEMBER_COUNT, [1; 32]);
    keys.truncate(THRESHOLD);
    let mut generator = ChaCha20Rng::from_seed([2; 32]);
    let nonce_us = measure_us(|| (), |()| keys[0].generate_nonce(&mut generator));
    let mut draw_nonces = || {
        let nonces: Vec<_> = keys.iter().map(|key| key.generate_nonce(&mut generator)).collect();
        let commitments: Vec<_> = (0..).zip(nonces.iter().map(|nonce| nonce.get_commitment())).collect();
        (nonces, commitments)
    };
    let share_us = measure_us(&mut draw_nonces, |(mut nonces, commitments)| {
        keys[0].sign_package(&keys[0].build_package(&STATEMENT, &commitments).unwrap(), nonces.remove(0)).unwrap()
    });
    let (nonces, commitments) = draw_nonces();
    let package = keys[0].build_package(&STATEMENT, &commitments).unwrap();
    let shares: Vec<_> =
        keys.iter().zip(nonces).map(|(key, nonce)| key.sign_package(&package, nonce).unwrap()).collect();
    // The leader is a signer, and reuses the package of its own share.
    let combine_us = measure_us(
        || (),
        |()| {
            assert!(commitments[1..].iter().all(|(_, commitment)| commitment.is_valid()));
            keys[0].aggregate_shares(&package, &shares).unwrap()
        },
    );
    let (verify_us, batch_verify_us) = measure_verification();
    Costs { name: "FROST, `ssc-crypto`", nonce_us, share_us, combine_us, verify_us, batch_verify_us }
}

pub fn measure_library() -> Costs {
    let (secrets, public) =
        generate_with_dealer(MEMBER_COUNT as u16, THRESHOLD as u16, IdentifierList::Default, OsRng).unwrap();
    let keys: Vec<KeyPackage> =
        secrets.into_values().take(THRESHOLD).map(|secret| secret.try_into().unwrap()).collect();
    let nonce_us = measure_us(|| (), |()| commit(keys[0].signing_share(), &mut OsRng).1.serialize().unwrap());
    let (nonces, commitments): (Vec<_>, Vec<_>) =
        keys.iter().map(|key| commit(key.signing_share(), &mut OsRng)).unzip();
    let encoded_commitments: Vec<_> = commitments.iter().map(|commitment| commitment.serialize().unwrap()).collect();
    let decode_package = || {
        let peers = encoded_commitments[1..].iter().map(|encoded| SigningCommitments::deserialize(encoded).unwrap());
        let identifiers = keys.iter().map(|key| *key.identifier());
        SigningPackage::new(identifiers.zip([commitments[0]].into_iter().chain(peers)).collect(), &STATEMENT)
    };
    let share_us = measure_us(|| (), |()| round2::sign(&decode_package(), &nonces[0], &keys[0]).unwrap());
    let package = decode_package();
    let sign_us = measure_us(|| (), |()| round2::sign(&package, &nonces[0], &keys[0]).unwrap());
    println!("`frost-ed25519` takes {sign_us:.0} µs per share without decoding the commitments.\n");
    let shares: BTreeMap<_, _> = keys
        .iter()
        .zip(&nonces)
        .map(|(key, nonce)| (*key.identifier(), round2::sign(&package, nonce, key).unwrap()))
        .collect();
    let combine_us = measure_us(|| (), |()| aggregate(&decode_package(), &shares, &public).unwrap());
    let (verify_us, batch_verify_us) = measure_verification();
    Costs { name: "FROST, `frost-ed25519`", nonce_us, share_us, combine_us, verify_us, batch_verify_us }
}
