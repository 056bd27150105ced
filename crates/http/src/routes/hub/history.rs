//! A pool's channels, pins and versions, as the branches, tags and commits of a repository.

use std::time::{Duration, UNIX_EPOCH};

use axum::Json;
use mergemesh_api::{LogParameters, VersionEntry};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Commit, HubPath, Snapshot};
use crate::{error::HttpError, state::RequestState};

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "camelCase")]
pub struct HubRefs {
    /// `main` and the channels.
    branches: Vec<HubRef>,
    /// The pins.
    tags: Vec<HubRef>,
    converts: Vec<HubRef>,
    pull_requests: Vec<HubRef>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "camelCase")]
struct HubRef {
    name: String,
    r#ref: String,
    target_commit: String,
}

#[derive(Serialize, ToSchema)]
pub struct HubCommit {
    id: String,
    title: String,
    /// The set digest.
    message: String,
    /// When this node published the version.
    date: String,
    authors: Vec<String>,
}

/// Hub protocol: list `main` and the channels as branches, and the pins as tags
#[utoipa::path(
    get, path = "/api/models/mergemesh/{pool}/refs", params(("pool" = String, Path)),
    responses((status = 200, description = "The references", body = HubRefs)),
)]
pub async fn list_hub_refs(state: RequestState, path: HubPath) -> Result<Json<HubRefs>, HttpError> {
    let _permit = state.acquire_permit(&state.listing_limit)?;
    let Snapshot { set_digest, files, .. } = path.resolve_snapshot(&state.node).await?;
    let create_ref = |kind: &str, name: String, set_digest| HubRef {
        r#ref: format!("refs/{kind}/{name}"),
        name,
        target_commit: Commit::new(set_digest, &files).to_string(),
    };
    let channels = state.node.list_channels(&path.pool).await?.channels.into_iter();
    let heads = [("main".to_owned(), set_digest)]
        .into_iter()
        .chain(channels.map(|c| (c.name, c.set_digest)));
    // A name with a conflict selects no version.
    let pins = state.node.list_pins(&path.pool).await?.pins.into_iter();
    let pins = pins.filter(|pin| !pin.conflict && pin.state != mergemesh_api::PinState::Unpinned);
    Ok(Json(HubRefs {
        branches: heads.map(|(name, set_digest)| create_ref("heads", name, set_digest)).collect(),
        tags: pins.map(|pin| create_ref("tags", pin.name, pin.set_digest)).collect(),
        converts: Vec::new(),
        pull_requests: Vec::new(),
    }))
}

/// Hub protocol: list a version and those before it, among the last 1,000 that this node published
#[utoipa::path(
    get, path = "/api/models/mergemesh/{pool}/commits/{revision}",
    params(("pool" = String, Path), ("revision" = String, Path)),
    responses((status = 200, description = "The commits, latest first", body = Vec<HubCommit>)),
)]
pub async fn list_hub_commits(
    state: RequestState,
    path: HubPath,
) -> Result<Json<Vec<HubCommit>>, HttpError> {
    let _permit = state.acquire_permit(&state.listing_limit)?;
    let Snapshot { set_digest, files, .. } = path.resolve_snapshot(&state.node).await?;
    let create_commit = |set_digest, title, time_ms| HubCommit {
        id: Commit::new(set_digest, &files).to_string(),
        title,
        message: format!("set digest {set_digest}"),
        date: humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms))
            .to_string(),
        authors: Vec::new(),
    };
    let describe_version = |version: VersionEntry| {
        let VersionEntry { contribution_count, added_count, removed_count, .. } = version;
        let title = format!(
            "{contribution_count} contributions: {added_count} added, {removed_count} removed"
        );
        create_commit(version.set_digest, title, version.published_at_ms)
    };
    let versions = state.node.list_versions(&path.pool, LogParameters::default()).await?.versions;
    let history = versions.into_iter().skip_while(|version| version.set_digest != set_digest);
    let mut commits: Vec<_> = history.map(describe_version).collect();
    if commits.is_empty() {
        commits.push(create_commit(set_digest, "not in this node's log".to_owned(), 0));
    }
    Ok(Json(commits))
}
