//! Which service a request is for. A host names at most one service, so no two services share an origin.

use std::str::FromStr;

use axum::http::{HeaderMap, Uri, header};
use ssc_types::ServiceName;

use crate::GatewayError;
use crate::error::HttpError;
use crate::routes::build_invalid_error;

const PATH_PREFIX: &str = "/v1/http/";

/// The domain whose subdomains are the origins of services: `a--b.DOMAIN` is that of the service `a/b`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServiceDomain {
    /// The domain in lowercase, after a dot.
    suffix: String,
}

impl FromStr for ServiceDomain {
    type Err = GatewayError;

    fn from_str(text: &str) -> Result<Self, GatewayError> {
        let is_label =
            |label: &str| !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        match url::Host::parse(text) {
            Ok(url::Host::Domain(domain)) if domain.split('.').all(is_label) => {
                Ok(Self { suffix: format!(".{domain}") })
            }
            _ => Err(GatewayError::ServiceDomain(text.into())),
        }
    }
}

impl ServiceDomain {
    /// Returns what precedes this domain in `authority`.
    fn find_subdomain<'a>(&self, authority: &'a str) -> Option<&'a str> {
        let host = authority.split(':').next()?.trim_end_matches('.');
        let (subdomain, suffix) = host.split_at_checked(host.len().checked_sub(self.suffix.len())?)?;
        suffix.eq_ignore_ascii_case(&self.suffix).then_some(subdomain)
    }
}

#[derive(Debug, PartialEq)]
pub(super) struct Target {
    pub(super) service: ServiceName,
    pub(super) path: String,
    pub(super) has_own_origin: bool,
}

/// Returns `None` if the request is for a route of the gateway. No host under `domain` has those.
pub(super) fn find_target(
    uri: &Uri,
    headers: &HeaderMap,
    domain: Option<&ServiceDomain>,
) -> Option<Result<Target, HttpError>> {
    // A proxy could take another one for the origin, and cache the response there.
    if domain.is_some() && headers.get_all(header::HOST).iter().nth(1).is_some() {
        return Some(Err(build_invalid_error("the request has several Host headers")));
    }
    let find_authority = || uri.host().or_else(|| headers.get(header::HOST)?.to_str().ok());
    let (name, path, has_own_origin) = match domain.and_then(|domain| domain.find_subdomain(find_authority()?)) {
        Some(label) => {
            // A service with a dot would get a subdomain of another one, and its cookies. `a---b` is both `a-/b` and `a/-b`.
            let has_one_service = !label.contains('.') && !label.contains("---");
            (has_one_service.then(|| label.to_ascii_lowercase().replace("--", "/")), uri.path(), true)
        }
        None => {
            let rest = uri.path().strip_prefix(PATH_PREFIX)?;
            let (name, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
            (Some(name.replace("%3A", ":").replace("%3a", ":").replace(':', "/")), path, false)
        }
    };
    let Some(service) = name.and_then(|name| name.parse().ok()) else {
        let expected = if has_own_origin { "the host NAMESPACE--PATH.DOMAIN" } else { "/v1/http/NAMESPACE:PATH/" };
        return Some(Err(HttpError::NoHandler(format!("the URL names no service; expected {expected}"))));
    };
    Some(Ok(Target { service, path: if path.is_empty() { "/" } else { path }.into(), has_own_origin }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_or_path_names_the_service() {
        let domain = "Apps.Example".parse().unwrap();
        let describe_target = |host: &str, path: &str| {
            let headers = HeaderMap::from_iter(host.split(' ').map(|host| (header::HOST, host.parse().unwrap())));
            match find_target(&path.parse().unwrap(), &headers, Some(&domain)) {
                None => "gateway".into(),
                Some(Err(_)) => "error".into(),
                Some(Ok(Target { service, path, has_own_origin })) => format!("{service} {path} {has_own_origin}"),
            }
        };
        for (host, path, expected) in [
            ("a--b--c.apps.example:8470", "/x?y", "a/b/c /x true"),
            ("A--B.APPS.example.", "/v1/http/c:d/", "a/b /v1/http/c:d/ true"),
            ("gateway.example", "http://a--b.apps.example/x", "a/b /x true"),
            ("c.a--b.apps.example", "/", "error"),
            ("a---b.apps.example", "/", "error"),
            ("apps.example a--b.apps.example", "/", "error"),
            ("www.apps.example", "/v1/health", "error"),
            ("apps.example", "/v1/health", "gateway"),
            ("a--bapps.example", "/", "gateway"),
            ("[::1]:80", "/v1/http/a:b.c:d/x/%2e", "a/b.c/d /x/%2e false"),
            ("gateway.example", "/v1/http/a%3Ab", "a/b / false"),
            ("gateway.example", "/v1/http/a/b", "error"),
        ] {
            assert_eq!(describe_target(host, path), expected, "{host} {path}");
        }
        for text in ["", "127.0.0.1", "*.example", "example:80", "https://example", ".example"] {
            assert!(text.parse::<ServiceDomain>().is_err(), "{text}");
        }
    }

    #[test]
    fn origin_of_a_name_reaches_no_other_service() {
        let (domain, mut names) = ("example".parse().unwrap(), vec![String::new()]);
        for _ in 0..8 {
            names = Vec::from_iter(names.iter().flat_map(|name| ['a', '-', '/'].map(|end| format!("{name}{end}"))));
            for name in names.iter().filter(|name| !name.contains("--") && name.parse::<ServiceName>().is_ok()) {
                let uri = format!("http://{}.example/", name.replace('/', "--")).parse().unwrap();
                let target = find_target(&uri, &HeaderMap::new(), Some(&domain)).unwrap().ok();
                let has_origin = !name.contains("-/") && !name.contains("/-");
                assert_eq!(target.map(|target| target.service.to_string()), has_origin.then(|| name.clone()));
            }
        }
    }
}
