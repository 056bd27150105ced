use axum::response::Response;
use futures::{StreamExt, stream};
use mergemesh_api::{EventParameters, VersionEvent};

use crate::{
    error::HttpResult,
    event_stream::create_event_response,
    extract::{PoolPath, QueryParameters},
    state::RequestState,
};

/// Watch the published versions, or a channel
#[utoipa::path(
    get, path = "/v1/pools/{pool}/events", params(PoolPath, EventParameters),
    responses((
        status = 200, description = "Server-sent events, each with this JSON as its data",
        body = VersionEvent, content_type = "text/event-stream",
    )),
)]
pub async fn stream_events(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(EventParameters { channel }): QueryParameters<EventParameters>,
) -> HttpResult<Response> {
    let permit = state.acquire_permit(&state.event_stream_limit)?;
    let versions =
        match channel {
            None => stream::unfold(
                state.node.subscribe_reader(&pool).await?,
                |mut subscription| async move {
                    Some((subscription.receive_event().await?, subscription))
                },
            )
            .boxed(),
            Some(name) => {
                let subscription = state.node.subscribe_channel(&pool, name).await?;
                stream::unfold(subscription, |mut subscription| async move {
                    Some((subscription.receive_event().await?, subscription))
                })
                .boxed()
            }
        };
    let events = versions.take_until(state.shutdown.clone().cancelled_owned()).map(move |event| {
        let _permit = &permit;
        event
    });
    Ok(create_event_response(events.boxed()))
}
