//! The `[client]` section.

use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};

use crate::files::read_private_text;
use crate::problems::Problems;

const MIN_SERVICE_TOKEN_BYTES: usize = 32;

/// Returns the cryptography for TLS, on the server and in the command line.
#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds far faster than aws-lc")]
pub fn create_crypto_provider() -> Arc<rustls::crypto::CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

/// Settings of the client APIs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientConfig {
    /// Permits a `listen` address other than loopback without `tls`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_plain_http: bool,
    /// A file with one service token a line. Such a token acts as any user, in all of this server's rooms.
    pub service_token_file: Option<PathBuf>,
    /// The reverse proxies whose `X-Forwarded-For` header gives a client's address.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub trusted_proxies: Vec<IpAddr>,
    /// A program and its arguments, which is run when urgent messages arrive.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub on_urgent: Vec<String>,
    pub tls: Option<TlsConfig>,
}

/// PEM files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

impl ClientConfig {
    /// Interprets relative paths as relative to the directory of the configuration file.
    pub(super) fn resolve_paths(&mut self, base_directory: &Path) {
        let tls_paths = self.tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        tls_paths.chain(&mut self.service_token_file).for_each(|path| *path = base_directory.join(&path));
    }

    pub(crate) fn check_listen_address(&self, listen: SocketAddr, problems: &mut Problems) {
        let is_allowed = listen.ip().is_loopback() || self.tls.is_some() || self.allow_plain_http;
        let rule = "a loopback address unless client.tls is set or client.allow_plain_http is true";
        problems.check_value(is_allowed, "listen", listen, rule);
    }

    pub(crate) fn check_files(&self, problems: &mut Problems) {
        problems.record_error("client.service_token_file", self.load_service_tokens());
        problems.record_error("client.tls", self.load_tls());
        problems.record_error("client.on_urgent", self.check_urgent_command());
    }

    /// A wrong path would otherwise be noticed only at the first order.
    fn check_urgent_command(&self) -> Result<()> {
        let Some(program) = self.on_urgent.first() else { return Ok(()) };
        ensure!(Path::new(program).is_absolute(), "the program is {program:?}, but must be an absolute path");
        let metadata = std::fs::metadata(program).with_context(|| {
            format!("cannot find the program {program:?}; each argument must be a separate element of the list")
        })?;
        ensure!(
            metadata.is_file() && metadata.mode() & 0o111 != 0,
            "the program {program:?} is not an executable file"
        );
        Ok(())
    }

    pub(crate) fn load_service_tokens(&self) -> Result<Vec<String>> {
        let Some(path) = &self.service_token_file else { return Ok(Vec::new()) };
        let tokens: Vec<String> = read_private_text(path)?.split_whitespace().map(str::to_owned).collect();
        let byte_count = tokens.iter().map(String::len).min().unwrap_or(0);
        ensure!(
            byte_count >= MIN_SERVICE_TOKEN_BYTES,
            "a token in {} has {byte_count} bytes, but must have at least {MIN_SERVICE_TOKEN_BYTES}",
            path.display()
        );
        Ok(tokens)
    }

    pub(crate) fn load_tls(&self) -> Result<Option<Arc<rustls::ServerConfig>>> {
        let Some(TlsConfig { certificate_file, key_file }) = &self.tls else { return Ok(None) };
        let certificates = CertificateDer::pem_file_iter(certificate_file)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read certificate_file {}", certificate_file.display()))?;
        let key = PrivateKeyDer::from_pem_file(key_file)
            .with_context(|| format!("cannot read key_file {}", key_file.display()))?;
        let builder = rustls::ServerConfig::builder_with_provider(create_crypto_provider());
        let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
        Ok(Some(builder.with_single_cert(certificates, key)?.into()))
    }
}
