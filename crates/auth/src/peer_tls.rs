//! Mutual TLS 1.3 between nodes.
//!
//! Every node derives the same Ed25519 key from each cluster key. It presents the first as a raw public
//! key (RFC 7250) and accepts only these keys. There is no certificate, so nothing expires and no
//! clock is read.

use std::{io, sync::Arc};

use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName,
    Error, ServerConfig, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms,
        aws_lc_rs::{self, cipher_suite, kx_group},
        verify_tls13_signature_with_raw_key,
    },
    pki_types::{
        CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
    },
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};

use crate::{ClusterKey, token_key::encode_ed25519_key};

/// rustls reports this error to the peer as the alert `access_denied`.
const KEY_MISMATCH: CertificateError = CertificateError::ApplicationVerificationFailure;

#[derive(Clone)]
pub struct PeerTls {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    /// The name to pass to `connect`. It is neither sent nor verified.
    pub server_name: ServerName<'static>,
}

/// `cluster_keys` must not be empty.
pub fn create_peer_tls(cluster_keys: &[ClusterKey]) -> PeerTls {
    configure_tls(derive_identity(&cluster_keys[0]), cluster_keys)
}

/// Returns true if `error`, from either side of a handshake, means that the peer has a different
/// cluster key.
pub fn is_cluster_key_mismatch(error: &io::Error) -> bool {
    match error.get_ref().and_then(|source| source.downcast_ref::<Error>()) {
        Some(Error::InvalidCertificate(reason)) => *reason == KEY_MISMATCH,
        Some(Error::AlertReceived(alert)) => *alert == AlertDescription::AccessDenied,
        _ => false,
    }
}

fn derive_identity(cluster_key: &ClusterKey) -> CertifiedKey {
    let seed = cluster_key.derive_key("mergemesh peer tls v1");
    let private_key = PrivatePkcs8KeyDer::from(encode_ed25519_key(&seed));
    let signing_key =
        aws_lc_rs::sign::any_eddsa_type(&private_key).expect("every seed is an Ed25519 key");
    let public_key = signing_key.public_key().expect("Ed25519 has a public key").to_vec();
    CertifiedKey::new(vec![public_key.into()], signing_key)
}

pub(crate) fn derive_public_key(cluster_key: &ClusterKey) -> Vec<u8> {
    derive_identity(cluster_key).cert[0].to_vec()
}

fn configure_tls(certified_key: CertifiedKey, accepted_keys: &[ClusterKey]) -> PeerTls {
    let verifier = PublicKeyVerifier {
        public_keys: accepted_keys.iter().map(derive_public_key).collect(),
        algorithms: aws_lc_rs::default_provider().signature_verification_algorithms,
    };
    let (certified_key, verifier) = (Arc::new(certified_key), Arc::new(verifier));
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![
            cipher_suite::TLS13_AES_128_GCM_SHA256,
            cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![kx_group::X25519],
        ..aws_lc_rs::default_provider()
    });

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            certified_key.clone(),
        )));
    client.resumption = Resumption::disabled();
    client.enable_sni = false;

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified_key)));
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;

    let server_name = ServerName::try_from("mergemesh").expect("a valid DNS name");
    PeerTls { client: Arc::new(client), server: Arc::new(server), server_name }
}

/// Accepts a peer that presents one of `public_keys` and signs the handshake with its private key.
#[derive(Debug)]
struct PublicKeyVerifier {
    public_keys: Vec<Vec<u8>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PublicKeyVerifier {
    fn verify_public_key(&self, presented_key: &[u8]) -> Result<(), Error> {
        let is_accepted = self.public_keys.iter().any(|key| key == presented_key);
        if is_accepted { Ok(()) } else { Err(KEY_MISMATCH.into()) }
    }
}

/// The methods that the client and server verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.verify_public_key(presented_key)?;
            let public_key = SubjectPublicKeyInfoDer::from(presented_key.as_ref());
            verify_tls13_signature_with_raw_key(message, &public_key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PublicKeyVerifier {
    implement_signature_methods!();

    fn verify_server_cert(
        &self,
        presented_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_public_key(presented_key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for PublicKeyVerifier {
    implement_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_public_key(presented_key).map(|()| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use rustls::CipherSuite;
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    /// Returns the negotiated cipher suite as the client and the server see it.
    async fn run_handshake(client: PeerTls, server: PeerTls) -> [io::Result<CipherSuite>; 2] {
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let (client, server) = tokio::join!(
            TlsConnector::from(client.client).connect(client.server_name, client_stream),
            TlsAcceptor::from(server.server).accept(server_stream),
        );
        [
            client.map(|stream| stream.get_ref().1.negotiated_cipher_suite().unwrap().suite()),
            server.map(|stream| stream.get_ref().1.negotiated_cipher_suite().unwrap().suite()),
        ]
    }

    #[tokio::test]
    async fn negotiates_aes_128_gcm_with_the_same_cluster_key() {
        let key = ClusterKey::generate();
        for result in run_handshake(
            create_peer_tls(std::slice::from_ref(&key)),
            create_peer_tls(std::slice::from_ref(&key)),
        )
        .await
        {
            assert_eq!(result.unwrap(), CipherSuite::TLS13_AES_128_GCM_SHA256);
        }
    }

    #[tokio::test]
    async fn reports_a_different_cluster_key_on_both_sides() {
        let [client, server] = [(); 2].map(|()| create_peer_tls(&[ClusterKey::generate()]));
        for result in run_handshake(client, server).await {
            let error = result.unwrap_err();
            assert!(is_cluster_key_mismatch(&error), "{error:?}");
        }
        assert!(!is_cluster_key_mismatch(&io::ErrorKind::UnexpectedEof.into()));
    }

    #[tokio::test]
    async fn rejects_a_client_that_has_the_public_key_but_not_the_private_key() {
        let key = ClusterKey::generate();
        let mut certified_key = derive_identity(&key);
        certified_key.key = derive_identity(&ClusterKey::generate()).key;
        let client = configure_tls(certified_key, std::slice::from_ref(&key));
        let [_, server_result] =
            run_handshake(client, create_peer_tls(std::slice::from_ref(&key))).await;
        assert!(server_result.is_err());
    }
}
