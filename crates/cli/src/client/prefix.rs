//! Resolution of unique prefixes of ids and hashes.

use std::{collections::BTreeSet, ops::Range};

use anyhow::Result;
use mergemesh_api::{
    ApiError, ChannelEntry, ErrorCode, LogParameters, PageParameters, PinState, PoolAddress,
    PoolSummary, quote_text,
};
use mergemesh_client::{Client, Freshness};
use mergemesh_types::Hash;

use crate::output::join_values;

/// A shorter prefix is more likely a mistake than a choice.
pub(super) const MIN_PREFIX_LENGTH: usize = 4;

/// A shorter prefix may well match a contribution whose record a full disk has refused.
const MIN_UNCONFIRMED_PREFIX_LENGTH: usize = 12;

/// A shorter name, such as a step number, may well start some digest. For a read, it prevails.
const MIN_AMBIGUOUS_NAME_LENGTH: usize = 8;

/// From the length that commands print to that of a Git commit. Such a name may start a digest that
/// only other nodes have published.
const DIGEST_LIKE_LENGTHS: Range<usize> = 12..40;

/// The pairs of digits in `YYYYMMDDhhmm`. One digest in 5 million starts with such a timestamp.
const TIMESTAMP_RANGES: [Range<u8>; 6] = [20..21, 0..100, 1..13, 1..32, 0..24, 0..60];

const MAX_LISTED_MATCHES: usize = 5;

/// Runs `look_up`, and again at a node that has synchronized with its peers if a prefix has no match.
async fn look_up_prefix<T>(
    client: &Client,
    look_up: impl AsyncFn(&Client) -> Result<T>,
) -> Result<T> {
    let result = look_up(client).await;
    let error = result.as_ref().err().and_then(|error| error.downcast_ref::<ApiError>());
    match error.map(|error| error.code) {
        Some(ErrorCode::PoolNotFound | ErrorCode::NotObserved | ErrorCode::VersionNotFound) => {
            look_up(&client.with_freshness(client.get_freshness().require_synchronization())).await
        }
        _ => result,
    }
}

/// Parses a pool's address, in which the recipe hash may be a prefix.
pub async fn resolve_pool(client: &Client, text: &str) -> Result<PoolAddress> {
    match text.parse() {
        Err(_) if text.contains('@') => {
            look_up_prefix(client, async |client| {
                expand_address(text, &client.list_pools().await?.pools)
            })
            .await
        }
        result => Ok(result?),
    }
}

/// Returns the address of the pool's current generation. A write to it, however late it arrives,
/// cannot affect a pool that is created later.
pub async fn resolve_generation(client: &Client, text: &str) -> Result<PoolAddress> {
    let address = resolve_pool(client, text).await?;
    if address.generation.is_some() {
        return Ok(address);
    }
    Ok(client.get_pool(&address).await?.get_address())
}

/// Parses a pool's address, whose recipe hash may be a prefix of one in `pools`.
pub fn expand_address(text: &str, pools: &[PoolSummary]) -> Result<PoolAddress> {
    let (name, prefix, generation) = PoolAddress::split_text(text)?;
    let Some(prefix) = prefix.filter(|prefix| prefix.parse::<Hash>().is_err()) else {
        return Ok(text.parse()?);
    };
    let hashes: BTreeSet<_> =
        pools.iter().filter(|pool| pool.pool == name).map(|pool| pool.recipe_hash).collect();
    let recipe_hash =
        find_unique_match("recipe hash", prefix, hashes.into_iter(), ErrorCode::PoolNotFound)?;
    Ok(PoolAddress { name: name.to_owned(), recipe_hash: Some(recipe_hash), generation })
}

/// Returns the highest id below all that start with `prefix`, if there is one.
fn compute_prefix_cursor(prefix: &str) -> Option<Hash> {
    let Hash(mut bytes) = format!("{prefix:0<64}").parse().ok()?;
    let index = bytes.iter().rposition(|byte| *byte != 0)?;
    bytes[index] -= 1;
    bytes[index + 1..].fill(u8::MAX);
    Some(Hash(bytes))
}

pub async fn resolve_contribution(client: &Client, pool: &PoolAddress, text: &str) -> Result<Hash> {
    if let Ok(contribution_id) = text.parse() {
        return Ok(contribution_id);
    }
    let client = &match client.get_freshness() {
        Freshness::RequiredUnlessDiskFull if text.len() < MIN_UNCONFIRMED_PREFIX_LENGTH => {
            client.with_freshness(Freshness::Required)
        }
        _ => client.clone(),
    };
    // Listings are in id order, so the matches are at the start of the page.
    let page = PageParameters {
        cursor: compute_prefix_cursor(text),
        limit: Some(MAX_LISTED_MATCHES),
        ..Default::default()
    };
    look_up_prefix(client, async |client| {
        let entries = client.get_contribution_page(pool, &page).await?.contributions;
        let ids = entries.iter().map(|entry| entry.contribution_id);
        Ok(find_unique_match("contribution id", text, ids, ErrorCode::NotObserved)?)
    })
    .await
}

/// Expands a prefix of a digest that is pinned or in the node's history. It fails for a text that is
/// both a name and a prefix of another version's digest, since any team can choose such a name.
pub async fn resolve_version(client: &Client, pool: &PoolAddress, text: String) -> Result<String> {
    if !(MIN_PREFIX_LENGTH..64).contains(&text.len())
        || !text.bytes().all(|byte| byte.is_ascii_hexdigit())
    {
        return Ok(text);
    }
    look_up_prefix(client, async |client| expand_digest(client, pool, text.clone()).await).await
}

fn starts_with_timestamp(text: &str) -> bool {
    TIMESTAMP_RANGES.iter().enumerate().all(|(index, range)| {
        let number = text.get(2 * index..2 * index + 2).and_then(|pair| pair.parse().ok());
        number.is_some_and(|number| range.contains(&number))
    })
}

async fn expand_digest(client: &Client, pool: &PoolAddress, text: String) -> Result<String> {
    let mut pins = client.list_pins(pool).await?.pins;
    pins.retain(|pin| pin.state != PinState::Unpinned);
    let channels = client.list_channels(pool).await?.channels;
    let named_digests: Vec<_> = (pins.iter().map(|pin| (&pin.name, pin.set_digest)))
        .chain(channels.iter().map(|entry| (&entry.name, entry.set_digest)))
        .filter_map(|(name, set_digest)| (*name == text).then_some(set_digest))
        .collect();
    let is_read = matches!(client.get_freshness(), Freshness::Local | Freshness::Preferred);
    if !named_digests.is_empty() && is_read && text.len() < MIN_AMBIGUOUS_NAME_LENGTH {
        return Ok(text);
    }
    let parameters = LogParameters { prefix: Some(text.clone()), ..Default::default() };
    let versions = client.get_version_page(pool, &parameters).await?.versions;
    let published = versions.iter().map(|version| version.set_digest);
    let digests: BTreeSet<_> = (published.chain(pins.iter().map(|pin| pin.set_digest)))
        .chain(channels.iter().flat_map(ChannelEntry::iter_digests))
        .collect();
    if let Some(named_digest) = named_digests.first() {
        let prefix = text.to_ascii_lowercase();
        let mut others = digests.iter().filter(|digest| !named_digests.contains(digest));
        let has_prefix = |digest: &Hash| digest.to_string().starts_with(&prefix);
        let is_digest_like = DIGEST_LIKE_LENGTHS.contains(&text.len())
            && !starts_with_timestamp(&text)
            && !has_prefix(named_digest);
        let other = match others.find(|digest| has_prefix(digest)) {
            Some(other) => format!("is a prefix of {other}"),
            None if is_digest_like && !is_read => "may be a prefix of another digest".to_owned(),
            None => return Ok(text),
        };
        let message = format!(
            "{text} is the name of version {named_digest}, and {other}; give the whole digest"
        );
        return Err(ApiError::new(ErrorCode::Conflict, message).into());
    }
    let kind = "set digest of this node";
    Ok(find_unique_match(kind, &text, digests.into_iter(), ErrorCode::VersionNotFound)?.to_string())
}

fn find_unique_match(
    kind: &str,
    prefix: &str,
    candidates: impl Iterator<Item = Hash>,
    missing_code: ErrorCode,
) -> Result<Hash, ApiError> {
    if !(MIN_PREFIX_LENGTH..=64).contains(&prefix.len())
        || !prefix.bytes().all(|byte| byte.is_ascii_hexdigit())
    {
        let prefix = quote_text(prefix);
        let message = format!("a {kind} needs {MIN_PREFIX_LENGTH} to 64 hex digits, got {prefix}");
        return Err(ApiError::new(ErrorCode::InvalidParameter, message));
    }
    let prefix = prefix.to_ascii_lowercase();
    let matches = candidates.filter(|hash| hash.to_string().starts_with(&prefix));
    match matches.take(MAX_LISTED_MATCHES).collect::<Vec<_>>()[..] {
        [hash] => Ok(hash),
        [] => Err(ApiError::new(missing_code, format!("no {kind} starts with {prefix}"))),
        ref matches => Err(ApiError::new(
            ErrorCode::InvalidParameter,
            format!("{kind} prefix {prefix} is ambiguous: {}", join_values(matches, ", ")),
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cursor_directly_precedes_the_lowest_match() {
        assert_eq!(compute_prefix_cursor("AB100"), format!("{:f<64}", "ab0").parse().ok());
        assert_eq!([compute_prefix_cursor("0000"), compute_prefix_cursor("abcx")], [None; 2]);
    }

    #[test]
    fn accepts_only_a_unique_prefix() {
        let hashes = ["abcd0", "abcd1"].map(|prefix| format!("{prefix:0<64}").parse().unwrap());
        let find = |prefix| {
            find_unique_match("id", prefix, hashes.into_iter(), ErrorCode::NotObserved)
                .map_err(|error| error.message)
        };
        assert_eq!(find("ABCD1"), Ok(hashes[1]));
        assert!(find("abcd").unwrap_err().contains("ambiguous"));
        assert!(find("abce").unwrap_err().contains("no id starts with"));
        for prefix in ["", "abc", "abcx"] {
            assert!(find(prefix).unwrap_err().contains("hex digits"));
        }
    }
}
