//! The parts of the OpenAPI document that all routes share.

use mergemesh_api::ErrorResponse;
use utoipa::{
    IntoParams, OpenApi, ToSchema,
    openapi::{
        self, Content, Ref, RefOr, Response, ResponseBuilder,
        path::Operation,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};

use crate::extract::MessageParameter;

/// A safetensors file.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(crate) struct SafetensorsFile(());

#[derive(OpenApi)]
#[openapi(
    info(title = "mergemesh", description = "The HTTP API of a mergemesh node."),
    components(schemas(ErrorResponse)),
    security(("team_token" = [])),
)]
struct SharedDefinitions;

/// Adds the security scheme, the writes' `message` and the error response to the routes' own `paths`.
pub(crate) fn complete_document(paths: openapi::OpenApi) -> openapi::OpenApi {
    let mut document = SharedDefinitions::openapi().merge_from(paths);
    document.info.license = None;
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("team_token", scheme);

    let error_content = Content::new(Some(Ref::from_schema_name(ErrorResponse::name())));
    let error_response = ResponseBuilder::new()
        .description("An error")
        .content("application/json", error_content)
        .build();
    for item in document.paths.paths.values_mut() {
        item.head = item.get.as_ref().and_then(derive_head_operation);
        for write in [&mut item.put, &mut item.post, &mut item.delete].into_iter().flatten() {
            write
                .parameters
                .get_or_insert_default()
                .extend(MessageParameter::into_params(|| None).into_iter().map(RefOr::T));
        }
        let operations = [&mut item.get, &mut item.put, &mut item.post, &mut item.delete];
        for operation in operations.into_iter().flatten() {
            operation.responses.responses.insert("default".into(), error_response.clone().into());
        }
    }
    document
}

/// Returns the `HEAD` operation of a file download, which has no bodies.
fn derive_head_operation(get: &Operation) -> Option<Operation> {
    let Some(RefOr::T(success)) = get.responses.responses.get("200") else { return None };
    let mut head = success.content.contains_key("application/octet-stream").then(|| get.clone())?;
    head.operation_id = head.operation_id.map(|id| format!("{id}_headers"));
    head.summary = head.summary.map(|summary| format!("{summary}: the headers only"));
    head.responses.responses.insert("default".into(), Response::new("An error").into());
    for response in head.responses.responses.values_mut() {
        if let RefOr::T(response) = response {
            response.content.clear();
        }
    }
    Some(head)
}
