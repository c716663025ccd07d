//! The secret that authorizes requests to an HTTP endpoint for operators.

use std::io::ErrorKind;
use std::path::Path;

use ssc_client::{FileError, check_secret_mode, create_private_file};
use subtle::ConstantTimeEq;

const MIN_TOKEN_LENGTH: usize = 16;

/// A token for the header `Authorization: Bearer TOKEN`.
#[derive(Clone)]
pub struct BearerToken(String);

impl BearerToken {
    /// Draws a token of 128 bits.
    pub fn generate() -> Self {
        Self(format!("{:032x}", rand::random::<u128>()))
    }

    /// Reads the token at `path`. If there is none, it first creates one that only its owner can read.
    pub fn load_or_create(path: &Path) -> Result<Self, FileError> {
        if !path.exists() {
            create_token_file(path)
                .map_err(|error| FileError::new(path, format_args!("cannot create the token file: {error}")))?;
        }
        let text = std::fs::read_to_string(path)
            .map_err(|error| FileError::new(path, format_args!("cannot read the token file: {error}")))?;
        check_secret_mode(path)?;
        let token = text.trim_start_matches('\u{feff}').trim();
        let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~+/=".contains(&byte);
        if token.len() < MIN_TOKEN_LENGTH || !token.bytes().all(is_valid) {
            let cause =
                format_args!("expected a token of at least {MIN_TOKEN_LENGTH} hexadecimal or Base64 characters");
            return Err(FileError::new(path, cause));
        }
        Ok(Self(token.into()))
    }

    /// Returns the secret.
    pub fn expose_secret(&self) -> &str {
        &self.0
    }

    /// Returns whether `headers` carry this token.
    pub fn is_authorized(&self, headers: &hyper::HeaderMap) -> bool {
        let value = headers.get(hyper::header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        value.is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer") && token.as_bytes().ct_eq(self.0.as_bytes()).into()
        })
    }
}

/// The replicas of a host may all start at once. The first one to finish its file wins.
fn create_token_file(path: &Path) -> std::io::Result<()> {
    match create_private_file(path, format!("{}\n", BearerToken::generate().0).as_bytes()) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn token_file_is_private_stable_and_validated() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("metrics token");
        let load_token = || BearerToken::load_or_create(&path).map(|token| token.0);
        assert_eq!(load_token().unwrap(), load_token().unwrap());
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        std::fs::write(&path, "\u{feff}0123456789abcdef\r\n").unwrap();
        assert_eq!(load_token().unwrap(), "0123456789abcdef");
        std::fs::write(&path, "\n").unwrap();
        assert!(load_token().unwrap_err().to_string().contains("at least 16"));
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
        assert!(load_token().unwrap_err().to_string().contains("has mode 0644"));
    }
}
