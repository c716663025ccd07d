//! The configuration file, which has all URLs and secrets.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use reqwest::{Certificate, Url};
use serde::Deserialize;
use ssc_types::{EndpointName, ServiceName};

use crate::Endpoint;
use crate::endpoint::is_reserved_header;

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
    let read_endpoints = || {
        let config: ConfigFile = toml::from_str(&std::fs::read_to_string(path)?)?;
        ensure!(!config.endpoints.is_empty(), "it has no endpoint");
        let directory = path.parent().unwrap_or(Path::new(""));
        let build_endpoint = |(name, config): (EndpointName, EndpointConfig)| {
            config.build_endpoint(name.clone(), directory).with_context(|| format!("endpoint {name}"))
        };
        config.endpoints.into_iter().map(build_endpoint).collect::<Result<_>>()
    };
    read_endpoints().with_context(|| format!("cannot load the worker configuration {}", path.display()))
}

impl EndpointConfig {
    fn build_endpoint(self, name: EndpointName, directory: &Path) -> Result<Endpoint> {
        let url = Url::parse(&self.url).context("invalid url")?;
        ensure!(
            matches!(url.scheme(), "http" | "https"),
            "url has the scheme {}; expected http or https",
            url.scheme()
        );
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
            let (name, value) = config.build_header(name, directory).with_context(|| format!("header {name:?}"))?;
            ensure!(headers.insert(&name, value).is_none(), "header {name} occurs twice");
        }
        // A redirect or a proxy variable would send the secrets to another host. Each retry needs a new lease.
        let builder = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).no_proxy();
        let builder = builder.retry(reqwest::retry::never()).user_agent(concat!("ssc/", env!("CARGO_PKG_VERSION")));
        let builder = match &self.ca_certificate {
            Some(path) => builder.tls_certs_only(read_certificates(&directory.join(path))?),
            // The host may have no root certificates.
            None if url.scheme() == "http" => builder.tls_certs_only([]),
            None => builder,
        };
        let client = builder.build().context("cannot create the HTTP client")?;
        let timeout = Duration::from_millis(timeout_ms);
        Ok(Endpoint { name, services: self.services, url, headers, timeout, max_concurrency, client })
    }
}

fn read_certificates(path: &Path) -> Result<Vec<Certificate>> {
    let pem = std::fs::read(path).with_context(|| format!("cannot read ca_certificate {}", path.display()))?;
    let certificates = Certificate::from_pem_bundle(&pem).unwrap_or_default();
    ensure!(!certificates.is_empty(), "ca_certificate {} is no list of PEM certificates", path.display());
    Ok(certificates)
}

impl HeaderConfig {
    /// No error includes the value.
    fn build_header(&self, name: &str, directory: &Path) -> Result<(HeaderName, HeaderValue)> {
        let name = HeaderName::try_from(name)?;
        ensure!(!is_reserved_header(&name) && name != "idempotency-key", "the worker sets it itself");
        let secret = match (&self.env, &self.file) {
            (Some(_), Some(_)) => bail!("it has both env and file"),
            (Some(variable), None) => {
                std::env::var(variable).map_err(|_| anyhow!("the variable {variable} is not set to UTF-8 text"))?
            }
            (None, Some(path)) => {
                let path = directory.join(path);
                std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?
            }
            (None, None) => String::new(),
        };
        let has_source = self.env.is_some() || self.file.is_some();
        ensure!(!has_source || !secret.trim().is_empty(), "its secret is empty");
        let mut value = HeaderValue::try_from([&self.text, secret.trim()].concat())?;
        value.set_sensitive(true);
        Ok((name, value))
    }
}
