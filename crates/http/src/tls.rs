use std::{ops::RangeInclusive, path::Path, sync::Arc};

use anyhow::{Context, ensure};
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use x509_cert::{
    certificate::{CertificateInner, Raw},
    der::Decode,
};

#[derive(Clone)]
pub struct Certificate {
    pub(crate) config: Arc<ServerConfig>,
    /// Each certificate, with its validity period in Unix milliseconds.
    pub chain: Vec<(CertificateDer<'static>, RangeInclusive<u64>)>,
    /// The earliest expiry of a certificate of the chain.
    pub expires_at_ms: u64,
}

/// Loads a PEM certificate chain and its PEM private key.
pub fn load_certificate(certificate_path: &Path, key_path: &Path) -> anyhow::Result<Certificate> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read PEM certificates from {certificate_path:?}"))?;
    ensure!(!certificates.is_empty(), "{certificate_path:?} contains no PEM certificate");
    let (mut chain, mut expires_at_ms) = (Vec::new(), u64::MAX);
    for bytes in &certificates {
        // `Raw` accepts what only violates the profile of RFC 5280, as clients do.
        let certificate = CertificateInner::<Raw>::from_der(bytes)
            .with_context(|| format!("{certificate_path:?} contains an invalid certificate"))?;
        let validity = certificate.tbs_certificate().validity();
        let [start_ms, end_ms] = [validity.not_before, validity.not_after]
            .map(|time| time.to_unix_duration().as_secs() * 1000);
        chain.push((bytes.clone(), start_ms..=end_ms));
        expires_at_ms = expires_at_ms.min(end_ms);
    }
    let key = PrivateKeyDer::from_pem_file(key_path)
        .with_context(|| format!("cannot read an unencrypted PEM private key from {key_path:?}"))?;
    let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, key)
        .with_context(|| format!("cannot use {certificate_path:?} with the key {key_path:?}"))?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Certificate { config: Arc::new(config), chain, expires_at_ms })
}
