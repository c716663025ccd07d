//! The images of users, which a browser loads from `/USER`, where `USER` is the key in hexadecimal.
//!
//! A user uploads an image in chunks with signed updates, and then publishes it in one transaction. An image of up to one chunk
//! can also be sent with a single `PUT /USER`, which the user's key signs.

use ssc_sdk::{
    Bytes, Caller, HttpRequest, HttpResponse, Map, PublicKey, SignatureAlgorithm, UnknownFields, UnknownVariant, Value,
    get_caller, get_service_name, get_time_ms, verify_signature,
};

const CHUNK_BYTES: u64 = 256 << 10;
const MAX_IMAGE_BYTES: u64 = 8 << 20;
/// SVG is not among them, because it can contain scripts.
const IMAGE_TYPES: [&str; 4] = ["image/gif", "image/jpeg", "image/png", "image/webp"];

#[derive(Value)]
pub enum Error {
    NotAuthorized,
    /// The upload has this many bytes, so that is the offset of its next chunk.
    WrongOffset(u64),
    /// A chunk is empty or too large, follows a short one, or exceeds the size of an image.
    WrongSize,
    UnsupportedType,
    Unknown(UnknownVariant),
}

#[derive(Default, Value)]
struct Account {
    /// Counts the publications and deletions. The chunks of the image have this version, and those of the upload the next one.
    version: u64,
    image: Option<Image>,
    uploaded_bytes: u64,
    unknown: UnknownFields,
}

#[derive(Value)]
struct Image {
    content_type: String,
    total_bytes: u64,
    /// A restore from a backup repeats versions, so the `ETag` also has the time.
    time_ms: u64,
    unknown: UnknownFields,
}

#[ssc_sdk::service]
pub struct Avatars {
    accounts: Map<PublicKey, Account>,
    /// By user, version and index.
    chunks: Map<(PublicKey, u64, u64), Bytes>,
}

#[ssc_sdk::service]
impl Avatars {
    /// Appends 256 KiB, or the last bytes, to the upload of the calling user. An `offset` of 0 starts a new upload.
    #[update]
    fn upload_chunk(&mut self, offset: u64, chunk: Bytes) -> Result<(), Error> {
        self.store_chunk(authorize_user()?, offset, &chunk)
    }

    /// Replaces the image of the calling user with the upload, and returns its version.
    #[update]
    fn publish_image(&mut self, content_type: String) -> Result<u64, Error> {
        self.publish_upload(authorize_user()?, content_type)
    }

    /// Deletes the image and the upload of the calling user.
    #[update]
    fn delete_image(&mut self) -> Result<(), Error> {
        let user = authorize_user()?;
        let version = self.get_version(user);
        self.remove_chunks(user, version);
        self.remove_chunks(user, version + 1);
        self.accounts.overwrite(&user, &Account { version: version + 1, ..Default::default() });
        Ok(())
    }

    /// Returns the version that the next publication of `user` replaces.
    #[query]
    fn get_version(&self, user: PublicKey) -> u64 {
        self.accounts.get(&user).map_or(0, |account| account.version)
    }

    #[http]
    fn serve_image(&self, request: HttpRequest) -> Result<HttpResponse, HttpResponse> {
        let user = parse_user(&request)?;
        let Some(Account { version, image: Some(image), .. }) = self.accounts.get(&user) else {
            return Err(build_error(404, "the user has no image"));
        };
        let read_chunk = |index| self.chunks.get(&(user, version, index)).expect("an image has all its chunks");
        Ok(HttpResponse::new(200)
            .with_header("content-type", image.content_type)
            .with_header("cache-control", "public, max-age=60")
            .with_header("access-control-allow-origin", "*")
            .with_etag(&format!("{version}-{}", image.time_ms))
            .with_chunks(&request, image.total_bytes, CHUNK_BYTES, read_chunk))
    }

    /// `X-Signature` is the signature of `SERVICE\nVERSION\nCONTENT_TYPE\nBODY` in hexadecimal. `VERSION` is the one that the
    /// image replaces, so a replayed request is refused.
    #[http]
    fn receive_image(&mut self, request: HttpRequest) -> Result<HttpResponse, HttpResponse> {
        if request.method != "PUT" {
            return Err(build_error(405, "expected GET, HEAD or PUT").with_header("allow", "GET, HEAD, PUT"));
        }
        let (user, content_type) = (parse_user(&request)?, request.get_header("content-type").unwrap_or_default());
        let signature = const_hex::decode(request.get_header("x-signature").unwrap_or_default()).unwrap_or_default();
        let prefix = format!("{}\n{}\n{content_type}\n", get_service_name(), self.get_version(user));
        verify_signature(
            SignatureAlgorithm::Ed25519,
            &user.0,
            &[prefix.as_bytes(), &request.body].concat(),
            &signature,
        )
        .map_err(|error| build_error(403, &error.to_string()))?;
        self.store_chunk(user, 0, &request.body)
            .map_err(|_| build_error(400, "expected a body of 1 byte to 256 KiB"))?;
        self.publish_upload(user, content_type.into())
            .map_err(|_| build_error(415, "expected GIF, JPEG, PNG or WebP"))?;
        Ok(HttpResponse::new(204))
    }
}

impl Avatars {
    fn store_chunk(&mut self, user: PublicKey, offset: u64, chunk: &Bytes) -> Result<(), Error> {
        let mut account = self.accounts.get(&user).unwrap_or_default();
        if offset == 0 {
            self.remove_chunks(user, account.version + 1);
        } else if offset != account.uploaded_bytes {
            return Err(Error::WrongOffset(account.uploaded_bytes));
        }
        let chunk_bytes = chunk.len() as u64;
        account.uploaded_bytes = offset + chunk_bytes;
        if !(1..=CHUNK_BYTES).contains(&chunk_bytes)
            || !offset.is_multiple_of(CHUNK_BYTES)
            || account.uploaded_bytes > MAX_IMAGE_BYTES
        {
            return Err(Error::WrongSize);
        }
        self.chunks.insert(&(user, account.version + 1, offset / CHUNK_BYTES), chunk);
        self.accounts.overwrite(&user, &account);
        Ok(())
    }

    fn publish_upload(&mut self, user: PublicKey, content_type: String) -> Result<u64, Error> {
        if !IMAGE_TYPES.contains(&&*content_type) {
            return Err(Error::UnsupportedType);
        }
        let mut account =
            self.accounts.get(&user).filter(|account| account.uploaded_bytes > 0).ok_or(Error::WrongSize)?;
        self.remove_chunks(user, account.version);
        let total_bytes = std::mem::take(&mut account.uploaded_bytes);
        account.image =
            Some(Image { content_type, total_bytes, time_ms: get_time_ms(), unknown: UnknownFields::new() });
        account.version += 1;
        self.accounts.overwrite(&user, &account);
        Ok(account.version)
    }

    fn remove_chunks(&mut self, user: PublicKey, version: u64) {
        for index in 0..MAX_IMAGE_BYTES / CHUNK_BYTES {
            if !self.chunks.contains_key(&(user, version, index)) {
                break;
            }
            self.chunks.remove(&(user, version, index));
        }
    }
}

fn authorize_user() -> Result<PublicKey, Error> {
    if let Caller::User(user) = get_caller() { Ok(user) } else { Err(Error::NotAuthorized) }
}

fn parse_user(request: &HttpRequest) -> Result<PublicKey, HttpResponse> {
    let key = const_hex::decode_to_array(request.path.trim_start_matches('/'));
    key.map(PublicKey).map_err(|_| build_error(404, "expected the path /USER, with the key in hexadecimal"))
}

fn build_error(status: u16, message: &str) -> HttpResponse {
    HttpResponse::new(status).with_header("content-type", "text/plain").with_body(message)
}
