use std::{path::Path, sync::Arc};

use anyhow::{Context, ensure};
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

/// Loads a PEM certificate chain and its PEM private key.
pub fn load_tls_config(
    certificate_path: &Path,
    key_path: &Path,
) -> anyhow::Result<Arc<ServerConfig>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read PEM certificates from {certificate_path:?}"))?;
    ensure!(!certificates.is_empty(), "{certificate_path:?} contains no PEM certificate");
    let key = PrivateKeyDer::from_pem_file(key_path)
        .with_context(|| format!("cannot read an unencrypted PEM private key from {key_path:?}"))?;
    let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, key)
        .with_context(|| format!("cannot use {certificate_path:?} with the key {key_path:?}"))?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config))
}
