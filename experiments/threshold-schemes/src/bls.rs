//! Threshold BLS on BLS12-381 with 48-byte signatures. Group keys are decoded and validated in advance.

use blst::min_sig::{PublicKey, SecretKey, Signature};
use blst::{BLST_ERROR, MultiPoint, blst_fr, blst_scalar};
use rand_core::{OsRng, RngCore};

use crate::{Costs, GROUP_COUNTS, THRESHOLD, measure_us};

const DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const STATEMENT: [u8; 59] = [7; 59];

/// An element of the scalar field.
#[derive(Clone, Copy, Default)]
struct Scalar(blst_fr);

impl Scalar {
    fn from_limbs(limbs: [u64; 4]) -> Self {
        let mut result = Self::default();
        // SAFETY: the function reads four limbs and writes one field element.
        unsafe { blst::blst_fr_from_uint64(&mut result.0, limbs.as_ptr()) };
        result
    }

    fn from_integer(value: u64) -> Self {
        Self::from_limbs([value, 0, 0, 0])
    }

    fn apply(self, operation: unsafe extern "C" fn(*mut blst_fr, *const blst_fr, *const blst_fr), other: Self) -> Self {
        let mut result = Self::default();
        // SAFETY: `operation` is a binary field operation of blst, and all three pointers come from references.
        unsafe { operation(&mut result.0, &self.0, &other.0) };
        result
    }

    fn invert(self) -> Self {
        let mut result = Self::default();
        // SAFETY: both pointers come from references.
        unsafe { blst::blst_fr_inverse(&mut result.0, &self.0) };
        result
    }

    fn to_little_endian(self) -> [u8; 32] {
        let mut result = blst_scalar::default();
        // SAFETY: both pointers come from references.
        unsafe { blst::blst_scalar_from_fr(&mut result, &self.0) };
        result.b
    }

    fn to_secret_key(self) -> SecretKey {
        let mut bytes = self.to_little_endian();
        bytes.reverse();
        SecretKey::from_bytes(&bytes).unwrap()
    }
}

/// Returns a group key and the Shamir shares at the given `points`.
fn deal_key(points: &[u64]) -> (PublicKey, Vec<SecretKey>) {
    let coefficients = [(); THRESHOLD].map(|()| Scalar::from_limbs([(); 4].map(|()| OsRng.next_u64() >> 2)));
    let evaluate_polynomial = |point: &u64| {
        let terms = coefficients.iter().rev();
        let value = terms.fold(Scalar::default(), |value, coefficient| {
            value.apply(blst::blst_fr_mul, Scalar::from_integer(*point)).apply(blst::blst_fr_add, *coefficient)
        });
        value.to_secret_key()
    };
    (coefficients[0].to_secret_key().sk_to_pk(), points.iter().map(evaluate_polynomial).collect())
}

/// The result is verified, so single shares need no subgroup check and no pairing.
fn combine_shares(points: &[u64], shares: &[[u8; 48]]) -> Signature {
    let compute_coefficient = |own: &u64| {
        let (mut numerator, mut denominator) = (Scalar::from_integer(1), Scalar::from_integer(1));
        for other in points.iter().filter(|other| *other != own).map(|other| Scalar::from_integer(*other)) {
            numerator = numerator.apply(blst::blst_fr_mul, other);
            denominator =
                denominator.apply(blst::blst_fr_mul, other.apply(blst::blst_fr_sub, Scalar::from_integer(*own)));
        }
        numerator.apply(blst::blst_fr_mul, denominator.invert()).to_little_endian()
    };
    let coefficients: Vec<u8> = points.iter().flat_map(compute_coefficient).collect();
    let shares: Vec<_> = shares.iter().map(|share| Signature::uncompress(share).unwrap()).collect();
    shares.as_slice().mult(&coefficients, 255).to_signature()
}

fn verify_certificate(key: &PublicKey, encoded: &[u8; 48]) {
    let result = Signature::uncompress(encoded).unwrap().verify(true, &STATEMENT, DOMAIN, &[], key, false);
    assert_eq!(result, BLST_ERROR::BLST_SUCCESS);
}

/// One Miller loop per certificate and one final exponentiation, with random 64-bit coefficients.
fn measure_batch_us(certificate_count: usize) -> f64 {
    let secrets: Vec<_> =
        (0..certificate_count).map(|index| SecretKey::key_gen(&[index as u8; 32], &[]).unwrap()).collect();
    let keys: Vec<_> = secrets.iter().map(SecretKey::sk_to_pk).collect();
    let statements: Vec<_> = (0..certificate_count).map(|index| [index as u8; 59]).collect();
    let encoded: Vec<_> = secrets
        .iter()
        .zip(&statements)
        .map(|(secret, statement)| secret.sign(statement, DOMAIN, &[]).compress())
        .collect();
    let draw_coefficient = |_| {
        let mut coefficient = blst_scalar::default();
        OsRng.fill_bytes(&mut coefficient.b[..8]);
        coefficient
    };
    let duration_us = measure_us(
        || (0..certificate_count).map(draw_coefficient).collect::<Vec<_>>(),
        |coefficients| {
            let signatures: Vec<_> = encoded.iter().map(|bytes| Signature::uncompress(bytes).unwrap()).collect();
            let statements: Vec<_> = statements.iter().map(|statement| statement.as_slice()).collect();
            let (keys, signatures): (Vec<_>, Vec<_>) = keys.iter().zip(&signatures).unzip();
            let result = Signature::verify_multiple_aggregate_signatures(
                &statements,
                DOMAIN,
                &keys,
                false,
                &signatures,
                true,
                &coefficients,
                64,
            );
            assert_eq!(result, BLST_ERROR::BLST_SUCCESS);
        },
    );
    duration_us / certificate_count as f64
}

pub fn measure_costs() -> Costs {
    let points = [1, 2, 4, 6, 7];
    let (key, secrets) = deal_key(&points);
    let sign_share = |secret: &SecretKey| secret.sign(&STATEMENT, DOMAIN, &[]).compress();
    let shares: Vec<_> = secrets.iter().map(sign_share).collect();
    let certificate = combine_shares(&points, &shares).compress();
    Costs {
        name: "BLS, `blst`",
        nonce_us: 0.0,
        share_us: measure_us(|| &secrets[0], sign_share),
        combine_us: measure_us(
            || &shares,
            |shares| verify_certificate(&key, &combine_shares(&points, shares).compress()),
        ),
        verify_us: measure_us(|| &certificate, |certificate| verify_certificate(&key, certificate)),
        batch_verify_us: GROUP_COUNTS.map(|group_count| measure_batch_us(group_count - 1)),
    }
}
