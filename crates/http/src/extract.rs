//! Extractors whose rejections are in the API's error format.

use axum::{
    extract::{FromRequestParts, Path, Request},
    http::request::Parts,
};
use mergemesh_api::{ErrorCode, PoolAddress, parse_hash, quote_text, validate_write_message};
use mergemesh_types::Hash;
use serde::{Deserialize, de::DeserializeOwned};
use utoipa::IntoParams;

use crate::error::{HttpError, HttpResult};

fn create_parameter_error(message: impl ToString) -> HttpError {
    HttpError::new(ErrorCode::InvalidParameter, message)
}

/// The percent-decoded path parameters, as a `String` or a tuple of them.
pub(crate) struct PathParameters<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for PathParameters<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> HttpResult<Self> {
        let path = Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|rejection| create_parameter_error(rejection.body_text()))?.0))
    }
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
pub(crate) struct PoolPath {
    /// `name`, `name@recipe_hash` or `name@recipe_hash.generation`.
    #[param(value_type = String)]
    pub pool: PoolAddress,
}

impl<S: Send + Sync> FromRequestParts<S> for PoolPath {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> HttpResult<Self> {
        let PathParameters::<String>(pool) =
            PathParameters::from_request_parts(parts, state).await?;
        Ok(Self { pool: pool.parse()? })
    }
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
pub(crate) struct ContributionPath {
    /// `name`, `name@recipe_hash` or `name@recipe_hash.generation`.
    #[param(value_type = String)]
    pub pool: PoolAddress,
    #[param(value_type = String)]
    pub contribution_id: Hash,
}

impl<S: Send + Sync> FromRequestParts<S> for ContributionPath {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> HttpResult<Self> {
        let PathParameters::<(String, String)>((pool, id)) =
            PathParameters::from_request_parts(parts, state).await?;
        Ok(Self { pool: pool.parse()?, contribution_id: parse_hash("contribution_id", &id)? })
    }
}

/// For these, an empty value means the same as none. For any other parameter it is probably an
/// unset shell variable, so the default must not apply.
const PARAMETERS_THAT_MAY_BE_EMPTY: [&str; 4] = ["cursor", "label", "message", "prefix"];

/// The query parameters.
pub(crate) struct QueryParameters<T>(pub T);

/// Rejects every query parameter, so that a misspelled or unsupported one is not ignored.
pub(crate) type EmptyQuery = QueryParameters<NoParameters>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NoParameters {}

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for QueryParameters<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HttpResult<Self> {
        parse_query(parts.uri.query().unwrap_or_default()).map(Self)
    }
}

/// The parameter that every write takes.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct MessageParameter {
    /// One line of up to 1,024 bytes, which the audit shows with the write.
    message: Option<String>,
}

/// Removes the [`MessageParameter`] from a write's query, and returns its value.
pub(crate) fn take_write_message(request: &mut Request) -> HttpResult<Option<String>> {
    let query = request.uri().query().filter(|_| !request.method().is_safe()).unwrap_or_default();
    let (own_pairs, other_pairs): (Vec<_>, Vec<_>) =
        query.split('&').partition(|pair| pair.starts_with("message="));
    if own_pairs.is_empty() {
        return Ok(None);
    }
    let MessageParameter { message } = parse_query(&own_pairs.join("&"))?;
    message.as_deref().map(validate_write_message).transpose()?;
    let uri = format!("{}?{}", request.uri().path(), other_pairs.join("&"));
    *request.uri_mut() = uri.parse().map_err(create_parameter_error)?;
    Ok(message)
}

fn parse_query<T: DeserializeOwned>(query: &str) -> HttpResult<T> {
    // `form_urlencoded` would replace invalid bytes silently.
    if percent_encoding::percent_decode_str(query).decode_utf8().is_err() {
        let query = quote_text(query);
        return Err(create_parameter_error(format!("the query {query} is not UTF-8")));
    }
    let empty_parameter = form_urlencoded::parse(query.as_bytes())
        .find(|(name, value)| value.is_empty() && !PARAMETERS_THAT_MAY_BE_EMPTY.contains(&&**name));
    if let Some((name, _)) = empty_parameter {
        return Err(create_parameter_error(format!(
            "query parameter {} is empty; give it a value, or omit it",
            quote_text(&name)
        )));
    }
    let has_value = |pair: &&str| pair.split_once('=').is_none_or(|(_, value)| !value.is_empty());
    let query = query.split('&').filter(has_value).collect::<Vec<_>>().join("&");
    let mut pairs = form_urlencoded::parse(query.as_bytes());
    serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs)).map_err(|error| {
        let path = error.path().to_string();
        let subject = match pairs.find(|(name, _)| *name == path) {
            Some((name, value)) => {
                format!("query parameter {} with value {}", quote_text(&name), quote_text(&value))
            }
            None => "query".to_owned(),
        };
        let cause = error.inner().to_string().replace(char::is_control, " ");
        create_parameter_error(format!("invalid {subject}: {cause}"))
    })
}

#[cfg(test)]
mod tests {
    use mergemesh_api::{ForkParameters, PushParameters};

    use super::*;

    fn parse_push_query(query: &str) -> Result<PushParameters, String> {
        parse_query(query).map_err(|error| error.0.message)
    }

    #[test]
    fn treats_an_empty_label_as_absent() {
        assert_eq!(parse_push_query("label=&"), Ok(PushParameters::default()));
        assert_eq!(parse_push_query("label=a+%26=").unwrap().label.unwrap(), "a &=");
    }

    #[test]
    fn reads_and_checks_recipe_parameters_beside_others() {
        let fork: ForkParameters = parse_query("name=a&density=0.5&generation=2").ok().unwrap();
        assert_eq!((fork.generation, fork.recipe.density.as_deref()), (Some(2), Some("0.5")));
        for (query, expected) in [
            ("name=a&densty=1", "unknown field `densty`"),
            ("name=a&mask=auto&mask=rotate", "duplicate field `mask`"),
            ("name=a&generation=x", r#""generation" with value "x""#),
        ] {
            let message = parse_query::<ForkParameters>(query).unwrap_err().0.message;
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn names_the_parameter_and_the_value() {
        for (query, expected) in [
            ("weight=1,5", r#""weight" with value "1,5""#),
            ("weight=&label=a", r#""weight" is empty"#),
            ("revision", r#""revision" is empty"#),
            ("weight=0", "2^-10"),
            ("wieght=2", "unknown field `wieght`"),
            ("weight=1&weight=2", "duplicate field `weight`"),
            ("revision=-1", r#""revision" with value "-1""#),
            ("label=caf%E9", "not UTF-8"),
        ] {
            let message = parse_push_query(query).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
