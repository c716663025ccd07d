//! The configuration file, which has all URLs and secrets. No error includes a URL or the value of a header.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use hyper::Uri;
use hyper::header::{HeaderMap, HeaderName, HeaderValue};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;
use serde::Deserialize;
use ssc_client::{FileError, load_toml_file, read_without_byte_order_marks};
use ssc_types::{EndpointName, ServiceName};
use url::Url;

use crate::Endpoint;
use crate::endpoint::is_reserved_header;
use crate::http_client::HttpClient;

const DEFAULT_TIMEOUT_MS: u64 = 10_000;
const MAX_TIMEOUT_MS: u64 = 600_000;
const DEFAULT_CONCURRENCY: usize = 256;
const MAX_CONCURRENCY: usize = 16_384;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    endpoints: BTreeMap<EndpointName, EndpointConfig>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EndpointConfig {
    url: String,
    services: BTreeSet<ServiceName>,
    #[serde(default)]
    headers: BTreeMap<String, HeaderConfig>,
    timeout_ms: Option<u64>,
    max_concurrency: Option<usize>,
    ca_certificate: Option<PathBuf>,
}

/// The value of a header is `text`, followed by the content of a variable or a file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table with text, env or file")]
struct HeaderConfig {
    #[serde(default)]
    text: String,
    env: Option<String>,
    file: Option<PathBuf>,
}

/// Reads the configuration file at `path`, and the secrets that it names. Paths in it are relative to its directory.
pub fn load_endpoints(path: &Path) -> Result<Vec<Endpoint>> {
    let config: ConfigFile = load_toml_file(path)
        .map_err(|error| anyhow!("cannot load the worker configuration {}", remove_quoted_value(error)))?;
    let read_endpoints = || {
        ensure!(!config.endpoints.is_empty(), "it has no endpoint");
        let directory = path.parent().unwrap_or(Path::new(""));
        let build_endpoint = |(name, config): (EndpointName, EndpointConfig)| {
            config.build_endpoint(name.clone(), directory).with_context(|| format!("endpoint {name}"))
        };
        config.endpoints.into_iter().map(build_endpoint).collect::<Result<_>>()
    };
    read_endpoints().with_context(|| format!("cannot load the worker configuration {}", path.display()))
}

/// serde reports a value of the wrong type as `invalid type: VALUE, expected TYPE`.
fn remove_quoted_value(error: FileError) -> FileError {
    match error.cause.rsplit_once(", expected ").filter(|_| error.cause.starts_with("invalid ")) {
        Some((_, expected)) => FileError { cause: format!("invalid value, expected {expected}"), ..error },
        None => error,
    }
}

impl EndpointConfig {
    fn build_endpoint(self, name: EndpointName, directory: &Path) -> Result<Endpoint> {
        let url = Url::parse(&self.url).context("invalid url")?;
        Uri::try_from(url.as_str()).context("invalid url")?;
        ensure!(matches!(url.scheme(), "http" | "https"), "url has another scheme; expected http or https");
        ensure!(
            url.username().is_empty() && url.password().is_none() && url.query().is_none() && url.fragment().is_none(),
            "url has credentials, a query or a fragment; put secrets into headers"
        );
        ensure!(!self.services.is_empty(), "services is empty; list the services that may use it");
        let timeout_ms = self.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
        ensure!(
            (1..=MAX_TIMEOUT_MS).contains(&timeout_ms),
            "timeout_ms is {timeout_ms}; expected 1 to {MAX_TIMEOUT_MS}"
        );
        let max_concurrency = self.max_concurrency.unwrap_or(DEFAULT_CONCURRENCY);
        ensure!(
            (1..=MAX_CONCURRENCY).contains(&max_concurrency),
            "max_concurrency is {max_concurrency}; expected 1 to {MAX_CONCURRENCY}"
        );
        let mut headers = HeaderMap::new();
        for (name, config) in &self.headers {
            // An invalid name may be a whole header line.
            let name = HeaderName::try_from(name).context("a key of headers is no header name")?;
            let value = config.build_value(&name, directory).with_context(|| format!("header {name:?}"))?;
            ensure!(headers.insert(&name, value).is_none(), "header {name} occurs twice");
        }
        let builder = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?;
        let builder = match &self.ca_certificate {
            Some(path) => builder.with_root_certificates(read_certificates(&directory.join(path))?),
            // The host may have no root certificates.
            None if url.scheme() == "http" => builder.with_root_certificates(RootCertStore::empty()),
            None => builder.with_platform_verifier().context("cannot load the root certificates of the system")?,
        };
        let (client, timeout) = (HttpClient::new(builder.with_no_client_auth()), Duration::from_millis(timeout_ms));
        Ok(Endpoint { name, services: self.services, url: url.into(), headers, timeout, max_concurrency, client })
    }
}

fn read_certificates(path: &Path) -> Result<RootCertStore> {
    let pem = read_without_byte_order_marks(path)
        .with_context(|| format!("cannot read ca_certificate {}", path.display()))?;
    let certificates = CertificateDer::pem_slice_iter(&pem).collect::<Result<Vec<_>, _>>().unwrap_or_default();
    ensure!(!certificates.is_empty(), "ca_certificate {} is no list of PEM certificates", path.display());
    let mut roots = RootCertStore::empty();
    for certificate in certificates {
        roots.add(certificate).with_context(|| format!("ca_certificate {} is invalid", path.display()))?;
    }
    Ok(roots)
}

impl HeaderConfig {
    fn build_value(&self, name: &HeaderName, directory: &Path) -> Result<HeaderValue> {
        ensure!(!is_reserved_header(name) && name != "idempotency-key", "the worker sets it itself");
        let secret = match (&self.env, &self.file) {
            (Some(_), Some(_)) => bail!("it has both env and file"),
            (Some(variable), None) => {
                std::env::var(variable).map_err(|_| anyhow!("the variable {variable} is not set to UTF-8 text"))?
            }
            (None, Some(path)) => {
                let path = directory.join(path);
                let bytes =
                    read_without_byte_order_marks(&path).with_context(|| format!("cannot read {}", path.display()))?;
                String::from_utf8(bytes).map_err(|_| anyhow!("{} is not UTF-8 text", path.display()))?
            }
            (None, None) => String::new(),
        };
        let has_source = self.env.is_some() || self.file.is_some();
        ensure!(!has_source || !secret.trim().is_empty(), "its secret is empty");
        let mut value = HeaderValue::try_from([&self.text, secret.trim()].concat())?;
        value.set_sensitive(true);
        Ok(value)
    }
}
