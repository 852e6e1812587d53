//! The validity period of the TLS certificate.

use anyhow::{Context, Result};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::certificate::Validity;

use super::TlsConfig;

const SECONDS_PER_DAY: i64 = 86_400;
/// A camp may need weeks to get a new certificate.
const WARNING_DAY_COUNT: i64 = 30;

/// The validity period of each certificate of the chain that the server presents.
#[derive(Default)]
pub(crate) struct CertificatePeriods(Vec<Validity>);

impl CertificatePeriods {
    pub fn load(config: &TlsConfig) -> Result<Self> {
        let read_periods = || {
            let certificates = CertificateDer::pem_file_iter(&config.certificate_file)?;
            certificates
                .map(|der| Ok(x509_parser::parse_x509_certificate(&der?)?.1.validity().clone()))
                .collect::<Result<_>>()
        };
        read_periods().map(Self).with_context(|| format!("cannot parse {}", config.certificate_file.display()))
    }

    /// Returns a warning if a certificate is invalid at `unix_time_s`, or will be soon.
    pub fn check_time(&self, unix_time_s: i64) -> Option<String> {
        let problem = self.0.iter().find_map(|Validity { not_before, not_after }| {
            let remaining_s = not_after.timestamp() - unix_time_s;
            // A short-lived certificate is normally renewed before the last quarter of its life.
            let warning_s =
                ((not_after.timestamp() - not_before.timestamp()) / 4).min(WARNING_DAY_COUNT * SECONDS_PER_DAY);
            match remaining_s {
                ..0 => Some(format!("expired on {not_after}, so clients refuse it")),
                _ if unix_time_s < not_before.timestamp() => Some(format!("is not valid before {not_before}")),
                _ => (remaining_s < warning_s).then(|| format!("expires on {not_after}")),
            }
        })?;
        Some(format!(
            "the TLS certificate {problem}; check the clock, or replace client.tls.certificate_file and restart"
        ))
    }
}
