//! Pins, unpins and pulls of a version other than `latest`: their records, and their requests.

use anyhow::{Context, Result};
use mergemesh_types::Hash;
use reqwest::Method;
use serde::{Deserialize, Serialize};

use crate::{
    client::{Client, parse_error},
    clock::{Micros, get_time},
    fleet::hash_download,
    record::{Download, Record, Response, ShortHash},
};

/// The text of a pull whose connection ended before the declared length.
pub(crate) const TRUNCATED_MODEL: &str = "the model is truncated";

/// One request to pin a digest under a name, or to unpin it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinWrite {
    pub is_unpin: bool,
    pub node: usize,
    pub name: String,
    pub set_digest: Hash,
    /// From the acknowledgement of a pin.
    pub model_hash: Option<Hash>,
    pub duration: Micros,
    pub response: Response,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Selector {
    Digest(Hash),
    Pin(String),
    Channel(String),
}

/// One request for the model of a digest, a pin or a channel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    pub node: usize,
    pub selector: Selector,
    pub duration: Micros,
    pub result: Result<PulledModel, Response>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PulledModel {
    pub download: Download,
    /// The `X-Retracted` header, which may be cut short, and `X-Retracted-Count`.
    pub retracted: Vec<ShortHash>,
    pub retracted_count: usize,
}

#[derive(Deserialize)]
struct Acknowledgement {
    name: String,
    set_digest: Option<Hash>,
    model_hash: Option<Hash>,
    replicas: Vec<Hash>,
}

pub(crate) fn describe_failure(error: anyhow::Error) -> Response {
    match error.downcast_ref::<reqwest::Error>() {
        Some(error) if error.is_connect() => Response::NotConnected,
        Some(error) if !error.is_decode() => Response::Interrupted(error.to_string()),
        _ => Response::Malformed(format!("{error:#}")),
    }
}

/// Returns a successful response, or else the error that it carries.
pub(crate) async fn send_request(
    request: reqwest::RequestBuilder,
) -> Result<Result<reqwest::Response, Response>> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(Ok(response));
    }
    let error = parse_error(status.as_u16(), &response.bytes().await?);
    error.map(Err).with_context(|| format!("status {status} without an error body"))
}

impl Client {
    pub async fn pin_version(&self, node: usize, name: &str, set_digest: Hash) -> Response {
        self.send_pin_write(node, name, set_digest, false).await
    }

    pub async fn unpin_version(&self, node: usize, name: &str, set_digest: Hash) -> Response {
        self.send_pin_write(node, name, set_digest, true).await
    }

    async fn send_pin_write(
        &self,
        node: usize,
        name: &str,
        set_digest: Hash,
        is_unpin: bool,
    ) -> Response {
        let method = if is_unpin { Method::DELETE } else { Method::PUT };
        let path = self.fleet.format_pool_path(&format!("/pins/{name}?version={set_digest}"));
        let request =
            self.fleet.build_request(method, node, &path, None).timeout(self.get_timeout());
        let (start, mut model_hash) = (get_time(), None);
        let canceled = PinWrite {
            is_unpin,
            node,
            name: name.to_owned(),
            set_digest,
            model_hash,
            duration: 0,
            response: Response::create_canceled(),
        };
        let request_id = self.recorder.start_request(start, Record::PinWrite(canceled.clone()));
        let read_response = async {
            let response = match send_request(request).await? {
                Ok(response) => response,
                Err(error) => return Ok(error),
            };
            let is_duplicate = !is_unpin && response.status() == 200;
            let body: Acknowledgement = serde_json::from_slice(&response.bytes().await?)?;
            anyhow::ensure!(
                body.name == name && (is_unpin || body.set_digest == Some(set_digest)),
                "the acknowledgement names pin {} of {:?}",
                body.name,
                body.set_digest
            );
            model_hash = body.model_hash;
            let replicas = body.replicas.into_iter().map(Into::into).collect();
            Ok(Response::Acknowledged { replicas, is_duplicate })
        };
        let response = read_response.await.unwrap_or_else(describe_failure);
        let duration = get_time() - start;
        let write = PinWrite { model_hash, duration, response: response.clone(), ..canceled };
        self.recorder.end_request(request_id, Record::PinWrite(write));
        response
    }

    /// Downloads and hashes a version, and records the outcome.
    pub async fn pull_version(
        &self,
        node: usize,
        selector: Selector,
    ) -> Result<PulledModel, Response> {
        let version = match &selector {
            Selector::Digest(set_digest) => set_digest.to_string(),
            Selector::Pin(name) | Selector::Channel(name) => name.clone(),
        };
        let path = self.fleet.format_pool_path(&format!("/model?version={version}"));
        let request = self.fleet.build_request(Method::GET, node, &path, None);
        let start = get_time();
        let read_model = async {
            let response = match send_request(request.timeout(self.get_timeout())).await? {
                Ok(response) => response,
                Err(error) => return Ok(Err(error)),
            };
            let get_header =
                |name| response.headers().get(name).map(|value| value.to_str()).transpose();
            let ids = get_header("X-Retracted")?.into_iter().flat_map(|ids| ids.split(','));
            let retracted = ids.map(|id| Ok(id.parse::<Hash>()?.into())).collect::<Result<_>>()?;
            let retracted_count = get_header("X-Retracted-Count")?.map_or(Ok(0), str::parse)?;
            let download = match hash_download(node, start, response).await {
                Err(error) if error.downcast_ref().is_some_and(reqwest::Error::is_decode) => {
                    return Ok(Err(Response::Interrupted(TRUNCATED_MODEL.into())));
                }
                result => result?,
            };
            Ok(Ok(PulledModel { download, retracted, retracted_count }))
        };
        let result = read_model.await.unwrap_or_else(|error| Err(describe_failure(error)));
        let pull = Pull { node, selector, duration: get_time() - start, result: result.clone() };
        self.recorder.append_at(start, Record::Pull(pull));
        result
    }
}
