//! Mutual TLS 1.3 between nodes.
//!
//! Every node derives the same Ed25519 key from the cluster key, presents it as a raw public key
//! (RFC 7250) and accepts only that key. There is no certificate, so nothing expires and no clock
//! is read.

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

use crate::ClusterKey;

/// The PKCS #8 encoding of an Ed25519 private key, up to its 32-byte seed (RFC 8410, section 7).
const ED25519_PKCS8_PREFIX: [u8; 16] = [
    0x30, 0x2e, 0x02, 0x01, 0x00, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x04, 0x22, 0x04, 0x20,
];

/// rustls reports this error to the peer as the alert `access_denied`.
const KEY_MISMATCH: CertificateError = CertificateError::ApplicationVerificationFailure;

#[derive(Clone)]
pub struct PeerTls {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    /// The name to pass to `connect`. It is neither sent nor verified.
    pub server_name: ServerName<'static>,
}

pub fn create_peer_tls(cluster_key: &ClusterKey) -> PeerTls {
    let (certified_key, verifier) = derive_identity(cluster_key);
    configure_tls(certified_key, verifier)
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

fn derive_identity(cluster_key: &ClusterKey) -> (CertifiedKey, PublicKeyVerifier) {
    let seed = cluster_key.derive_key("mergemesh peer tls v1");
    let private_key = PrivatePkcs8KeyDer::from([&ED25519_PKCS8_PREFIX[..], &seed].concat());
    let signing_key =
        aws_lc_rs::sign::any_eddsa_type(&private_key).expect("every seed is an Ed25519 key");
    let public_key = signing_key.public_key().expect("Ed25519 has a public key").into_owned();
    let certified_key = CertifiedKey::new(vec![public_key.to_vec().into()], signing_key);
    let algorithms = aws_lc_rs::default_provider().signature_verification_algorithms;
    (certified_key, PublicKeyVerifier { public_key, algorithms })
}

fn configure_tls(certified_key: CertifiedKey, verifier: PublicKeyVerifier) -> PeerTls {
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

/// Accepts a peer that presents `public_key` and signs the handshake with its private key.
#[derive(Debug)]
struct PublicKeyVerifier {
    public_key: SubjectPublicKeyInfoDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PublicKeyVerifier {
    fn verify_public_key(&self, presented_key: &[u8]) -> Result<(), Error> {
        if presented_key == self.public_key.as_ref() { Ok(()) } else { Err(KEY_MISMATCH.into()) }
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
            _: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let Self { public_key, algorithms } = self;
            verify_tls13_signature_with_raw_key(message, public_key, signature, algorithms)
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
        for result in run_handshake(create_peer_tls(&key), create_peer_tls(&key)).await {
            assert_eq!(result.unwrap(), CipherSuite::TLS13_AES_128_GCM_SHA256);
        }
    }

    #[tokio::test]
    async fn reports_a_different_cluster_key_on_both_sides() {
        let [client, server] = [(); 2].map(|()| create_peer_tls(&ClusterKey::generate()));
        for result in run_handshake(client, server).await {
            let error = result.unwrap_err();
            assert!(is_cluster_key_mismatch(&error), "{error:?}");
        }
        assert!(!is_cluster_key_mismatch(&io::ErrorKind::UnexpectedEof.into()));
    }

    #[tokio::test]
    async fn rejects_a_client_that_has_the_public_key_but_not_the_private_key() {
        let key = ClusterKey::generate();
        let (mut certified_key, verifier) = derive_identity(&key);
        certified_key.key = derive_identity(&ClusterKey::generate()).0.key;
        let client = configure_tls(certified_key, verifier);
        let [_, server_result] = run_handshake(client, create_peer_tls(&key)).await;
        assert!(server_result.is_err());
    }
}
