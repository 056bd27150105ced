//! Reads a node's keys and certificate, at its start and on each SIGHUP.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use mergemesh_api::{format_time, get_unix_time_ms};
use mergemesh_auth::{ClusterKey, Keyring, TokenPublicKey};
use mergemesh_http::{Certificate, ReloadState, load_certificate};
use mergemesh_node::Node;
use tokio::{signal::unix::Signal, sync::watch, task::spawn_blocking};

use super::settings::NodeSettings;

pub struct CredentialFiles {
    cluster_key_path: PathBuf,
    token_key_path: Option<PathBuf>,
    accepts_cluster_key_tokens: bool,
    /// Of the certificate and of its private key.
    tls_paths: Option<(PathBuf, PathBuf)>,
}

/// Exempts the certificates of `current`, whose validity must not prevent a change of keys.
fn check_validity(new: &Certificate, current: &Certificate) -> Result<()> {
    let unix_ms = get_unix_time_ms();
    for (_, validity) in new.chain.iter().filter(|entry| !current.chain.contains(entry)) {
        let (start_ms, end_ms) = (*validity.start(), *validity.end());
        if end_ms < unix_ms {
            bail!("a certificate of --tls-cert expired at {}", format_time(end_ms));
        } else if start_ms > unix_ms {
            bail!("a certificate of --tls-cert is not valid before {}", format_time(start_ms));
        }
    }
    Ok(())
}

impl CredentialFiles {
    pub fn new(settings: &NodeSettings) -> Result<Self> {
        let accepts_cluster_key_tokens = settings.refuse_cluster_key_tokens != Some(true);
        ensure!(
            accepts_cluster_key_tokens || settings.token_public_key_file.is_some(),
            "--refuse-cluster-key-tokens requires --token-public-key-file"
        );
        ensure!(
            settings.tls_cert.is_some() == settings.tls_key.is_some(),
            "--tls-cert and --tls-key must be given together"
        );
        let cluster_key_path = settings.cluster_key_file.clone();
        Ok(Self {
            cluster_key_path: cluster_key_path.context("--cluster-key-file is required")?,
            token_key_path: settings.token_public_key_file.clone(),
            accepts_cluster_key_tokens,
            tls_paths: settings.tls_cert.clone().zip(settings.tls_key.clone()),
        })
    }

    pub fn read_keyring(&self) -> Result<Keyring> {
        let cluster_keys = ClusterKey::read_all(&self.cluster_key_path)?;
        let token_keys =
            self.token_key_path.as_deref().map(TokenPublicKey::read_all).transpose()?;
        let token_keys = token_keys.unwrap_or_default();
        Ok(Keyring::new(&cluster_keys, &token_keys, self.accepts_cluster_key_tokens))
    }

    pub fn read_certificate(&self) -> Result<Option<Certificate>> {
        self.tls_paths.as_ref().map(|(path, key_path)| load_certificate(path, key_path)).transpose()
    }

    /// Applies every file or none.
    fn apply_files(&self, node: &Node, state: &watch::Sender<ReloadState>) -> Result<()> {
        let (keyring, certificate) = (self.read_keyring()?, self.read_certificate()?);
        if let Some((new, current)) = certificate.as_ref().zip(state.borrow().certificate.as_ref())
        {
            check_validity(new, current)?;
        }
        let expiry = certificate.as_ref().map(|it| it.expires_at_ms);
        node.replace_keyring(keyring)?;
        state.send_replace(ReloadState { certificate, has_failed: false });
        let keys = node.describe_keys();
        tracing::info!(
            cluster_keys = keys.cluster_keys.join(" "),
            token_keys = keys.token_keys.join(" "),
            certificate_expiry = expiry.map(format_time),
            "reloaded the keys and the certificate",
        );
        Ok(())
    }

    pub async fn reload_on_signal(
        self,
        mut hangups: Signal,
        node: Node,
        state: watch::Sender<ReloadState>,
    ) {
        let reload_files = Arc::new(move || {
            if let Err(error) = self.apply_files(&node, &state) {
                tracing::error!(
                    "cannot reload the keys and the certificate, so all stay unchanged: {error:#}"
                );
                state.send_modify(|state| state.has_failed = true);
            }
        });
        while hangups.recv().await.is_some() {
            let reload_files = reload_files.clone();
            let _ = spawn_blocking(move || reload_files()).await;
        }
    }
}
