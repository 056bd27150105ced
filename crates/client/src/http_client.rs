//! The connection pool, whose trusted roots can change while a follower runs.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use parking_lot::Mutex;
use reqwest::{Certificate, redirect};

use crate::ClientError;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Below the server's timeout for idle connections, so that a request never races with its close.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub(crate) struct HttpOptions {
    pub ca_file: Option<PathBuf>,
    pub uses_tls: bool,
    pub uses_proxy: bool,
    pub reuses_connections: bool,
}

impl HttpOptions {
    fn build_client(&self) -> Result<reqwest::Client, ClientError> {
        let convert_error = |error| {
            let error = anyhow::Error::from(error);
            ClientError::Configuration(format!("cannot create the HTTP client: {error:#}"))
        };
        let mut builder = reqwest::Client::builder()
            .user_agent(concat!("mergemesh/", env!("CARGO_PKG_VERSION")))
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(POOL_IDLE_TIMEOUT)
            .redirect(redirect::Policy::none());
        if !self.reuses_connections {
            builder = builder.pool_max_idle_per_host(0);
        }
        if !self.uses_proxy {
            builder = builder.no_proxy();
        }
        if let Some(path) = &self.ca_file {
            let pem = fs::read(path).map_err(|error| ClientError::ReadFile(path.clone(), error))?;
            builder =
                builder.tls_certs_only(Certificate::from_pem_bundle(&pem).map_err(convert_error)?);
        } else if !self.uses_tls {
            // Loading the system's roots takes time, and fails on a machine that has none.
            builder = builder.tls_certs_only([]);
        }
        builder.build().map_err(convert_error)
    }
}

/// Clones share their connections and roots.
#[derive(Clone)]
pub(crate) struct HttpClient(Arc<(HttpOptions, Mutex<reqwest::Client>)>);

impl HttpClient {
    pub fn new(options: HttpOptions) -> Result<Self, ClientError> {
        let client = Mutex::new(options.build_client()?);
        Ok(Self(Arc::new((options, client))))
    }

    /// Returns a client that opens a connection for each request.
    pub fn create_unpooled(&self) -> Result<Self, ClientError> {
        Self::new(HttpOptions { reuses_connections: false, ..self.0.0.clone() })
    }

    pub fn get_client(&self) -> reqwest::Client {
        self.0.1.lock().clone()
    }

    /// Reads the trusted roots again for the next request. The earlier ones stay if that fails.
    pub fn reload_roots(&self) -> Result<(), ClientError> {
        let client = self.0.0.build_client()?;
        *self.0.1.lock() = client;
        Ok(())
    }
}
