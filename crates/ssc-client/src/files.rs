//! Cluster files and key files, both TOML.

use std::ffi::OsString;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use ssc_crypto::SigningKey;
use ssc_types::{PublicKey, Registry, RegistryError};
use tempfile::NamedTempFile;

/// A file that cannot be read or written. It is displayed as `PATH:LINE: CAUSE`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}{}: {cause}", .path.display(), .line.map(|line| format!(":{line}")).unwrap_or_default())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// The line, counted from 1, if the cause has one.
    pub line: Option<usize>,
    /// The cause.
    pub cause: String,
}

impl FileError {
    /// Returns an error about the whole file at `path`.
    pub fn new(path: &Path, cause: impl Display) -> Self {
        Self { path: path.to_owned(), line: None, cause: cause.to_string() }
    }

    fn locate(path: &Path, text: &str, offset: Option<usize>, cause: impl Display) -> Self {
        let line = offset.map(|offset| 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count());
        Self { line, ..Self::new(path, cause) }
    }
}

/// Reads and validates a cluster file.
pub fn load_registry(path: impl AsRef<Path>) -> Result<Registry, FileError> {
    let path = path.as_ref();
    let text = read_text(path)?;
    let registry: Registry = parse_toml(path, &text)?;
    let find_group = |index: usize| text.match_indices("[[groups]]").nth(index).map(|(offset, _)| offset);
    if let Err(error) = registry.validate().and_then(|()| registry.validate_addresses()) {
        let offset = match &error {
            RegistryError::ProtocolVersion(_) => text.find("protocol_version"),
            RegistryError::Limit(_) => text.find("[limits]"),
            RegistryError::GroupSize(group, _)
            | RegistryError::NextMembers(group, _)
            | RegistryError::SlotOrder(group, _) => find_group(group.to_index()),
            RegistryError::DuplicateKey(id) => {
                registry.get_member(*id).and_then(|member| text.rfind(&member.key.to_string()))
            }
            RegistryError::Namespace(namespace) => text.find(namespace.as_str()),
            RegistryError::Address(_, address) => text.find(&format!("{address:?}")),
            RegistryError::Operators { .. } => text.find("[operators]"),
            _ => None,
        };
        return Err(FileError::locate(path, &text, offset, error));
    }
    Ok(registry)
}

/// Durably and atomically creates or replaces a cluster file.
pub fn save_registry(path: impl AsRef<Path>, registry: &Registry) -> Result<(), FileError> {
    let path = path.as_ref();
    let text = toml::to_string(registry).map_err(|error| FileError::new(path, error))?;
    replace_file(path, text.as_bytes())
}

/// Durably and atomically creates or replaces a file that holds no secret.
pub fn replace_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    replace_file_with_mode(path, content, None)
}

/// Like [`replace_file`]. A `mode` overrides the umask.
pub(crate) fn replace_file_with_mode(path: &Path, content: &[u8], mode: Option<u32>) -> Result<(), FileError> {
    let write_file = || {
        let permissions = fs::Permissions::from_mode(0o666);
        let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(get_parent_directory(path))?;
        if let Some(mode) = mode {
            file.as_file().set_permissions(fs::Permissions::from_mode(mode))?;
        }
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        sync_parent_directory(path)
    };
    write_file().map_err(|error| FileError::new(path, format_args!("cannot write the file: {error}")))
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    /// Lets users copy the public key from the file.
    public_key: Option<PublicKey>,
    #[serde(with = "hex")]
    secret_key: [u8; 32],
}

/// Reads the key file of a user.
pub fn load_signing_key(path: impl AsRef<Path>) -> Result<SigningKey, FileError> {
    let file: KeyFile = load_secret_file(path.as_ref())?;
    let key = SigningKey::from_seed(file.secret_key);
    if file.public_key.is_some_and(|public_key| public_key != key.get_public_key()) {
        return Err(FileError::new(path.as_ref(), "public_key is not the public key of secret_key"));
    }
    Ok(key)
}

/// Creates the key file of a user. It never overwrites a file.
pub fn save_signing_key(path: impl AsRef<Path>, key: &SigningKey) -> Result<(), FileError> {
    save_secret_file(path.as_ref(), &KeyFile { public_key: Some(key.get_public_key()), secret_key: key.to_seed() })
}

/// Reads a TOML file. An error names the line.
pub fn load_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    parse_toml(path, &read_text(path)?)
}

/// Reads a TOML file that holds a secret, and refuses it if other users have access to it.
pub fn load_secret_file<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = read_text(path)?;
    check_secret_mode(path)?;
    parse_toml(path, &text).map_err(|error| FileError { cause: redact_hex_strings(&error.cause), ..error })
}

/// Refuses a file with a secret if other users have access to it.
pub fn check_secret_mode(path: &Path) -> Result<(), FileError> {
    let mode = fs::metadata(path).map_err(|error| FileError::new(path, error))?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        let cause = format!("the file holds a secret and has mode {mode:04o}; run `chmod 600` on it");
        return Err(FileError::new(path, cause));
    }
    Ok(())
}

/// The parser quotes a value that has the wrong type or stands where a field name belongs.
fn redact_hex_strings(text: &str) -> String {
    let runs = text.as_bytes().chunk_by(|left, right| left.is_ascii_hexdigit() == right.is_ascii_hexdigit());
    let runs = runs.map(|run| if run.len() >= 8 && run[0].is_ascii_hexdigit() { b"..." } else { run });
    String::from_utf8_lossy(&Vec::from_iter(runs).concat()).into_owned()
}

/// Durably and atomically creates a TOML file with mode 0600. It never overwrites a file.
///
/// It first deletes the temporary files in which interrupted calls for `path` have left their secrets. A concurrent call
/// for `path` may therefore fail.
pub fn save_secret_file<T: Serialize>(path: &Path, value: &T) -> Result<(), FileError> {
    let text = toml::to_string(value).map_err(|error| FileError::new(path, error))?;
    let (directory, mut prefix) = (get_parent_directory(path), OsString::from("."));
    prefix.extend([path.file_name().unwrap_or_default(), ".tmp-".as_ref()]);
    let create_file = || {
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(prefix.as_encoded_bytes()) {
                fs::remove_file(entry.path())?;
            }
        }
        let mut file = NamedTempFile::with_prefix_in(&prefix, directory)?;
        file.write_all(text.as_bytes())?;
        persist_new_file(file, path)
    };
    create_file().map_err(|error| FileError::new(path, format_args!("cannot create the file: {error}")))
}

/// Durably and atomically creates a file with mode 0600. It fails with `AlreadyExists` instead of overwriting one.
pub fn create_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = create_temporary_file(path)?;
    file.write_all(content)?;
    persist_new_file(file, path)
}

/// Creates a temporary file with mode 0600 in the directory of `path`, for [`persist_new_file`].
pub fn create_temporary_file(path: &Path) -> io::Result<NamedTempFile> {
    NamedTempFile::new_in(get_parent_directory(path))
}

/// Durably renames `file` to `path`. It fails with `AlreadyExists` instead of overwriting a file.
pub fn persist_new_file(file: NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    sync_parent_directory(path)
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."))
}

/// Makes the creation, renaming or deletion of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(get_parent_directory(path))?.sync_all()
}

/// Reads a text file without its UTF-8 byte order marks. A concatenation of files can have one at the start of any line.
pub fn read_without_byte_order_marks(path: &Path) -> io::Result<Vec<u8>> {
    let bytes = fs::read(path)?;
    let lines = bytes.split_inclusive(|byte| *byte == b'\n');
    Ok(lines.flat_map(|line| line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line)).copied().collect())
}

fn read_text(path: &Path) -> Result<String, FileError> {
    let bytes = fs::read(path).map_err(|error| FileError::new(path, format_args!("cannot read the file: {error}")))?;
    String::from_utf8(bytes).map_err(|error| {
        let (text, offset) = (String::from_utf8_lossy(error.as_bytes()), error.utf8_error().valid_up_to());
        FileError::locate(path, &text, Some(offset), "the file is not UTF-8; save it in that encoding")
    })
}

/// Reports only the message of an error, because the parser's own display quotes the line, which may hold a secret.
fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, FileError> {
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    toml::from_str(text)
        .map_err(|error| FileError::locate(path, text, error.span().map(|span| span.start), error.message()))
}
