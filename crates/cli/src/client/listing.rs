//! The command `list`.

use anyhow::Result;
use clap::{
    Args, ValueEnum,
    builder::{PossibleValuesParser, TypedValueParser},
};
use mergemesh_api::{
    ContributionEntry, ContributionPage, ContributionState, ListingScope, PageParameters,
    PoolAddress,
};
use mergemesh_client::Client;
use serde::Serialize;
use strum::VariantNames;

use super::{
    contributions::{CONTRIBUTION_HEADER, format_contribution_row},
    prefix::resolve_pool,
    time::parse_time_or_age,
    versions::create_table,
};
use crate::output::Output;

/// Without `--all` or `--since`, a longer listing has the current contributions and this many of the latest.
const RECENT_PUSH_COUNT: usize = 1000;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum SortKey {
    Id,
    /// The highest L2 norm first
    Norm,
}

#[derive(Args)]
pub struct ListArguments {
    /// The pool's name or address
    pool: String,
    /// The order of the rows
    #[arg(long, value_name = "KEY", default_value = "id")]
    sort: SortKey,
    /// Include the replaced and retracted contributions from before the latest 1,000 pushes
    #[arg(long)]
    all: bool,
    /// Only those that this team has pushed
    #[arg(long)]
    team: Option<String>,
    /// Only those of this slot
    #[arg(long, value_name = "NAME")]
    slot: Option<String>,
    /// Only those in this state
    #[arg(long, value_parser = PossibleValuesParser::new(ContributionState::VARIANTS).try_map(|name| name.parse::<ContributionState>()))]
    state: Option<ContributionState>,
    /// Only those pushed since a UTC time such as 2027-01-31T12:00:00Z, or an age such as 2h. It implies --all
    #[arg(long, value_name = "TIME", value_parser = parse_time_or_age)]
    since: Option<u64>,
}

#[derive(Serialize)]
struct Listing {
    #[serde(flatten)]
    page: ContributionPage,
    /// Whether older replaced or retracted contributions may be missing.
    is_truncated: bool,
}

/// Returns the entries, some of them twice, and whether it has omitted older ones.
async fn fetch_latest_entries(
    client: &Client,
    pool: &PoolAddress,
    filter: PageParameters,
) -> Result<(Vec<ContributionEntry>, bool)> {
    let fetch_page = async |scope| {
        let parameters = PageParameters { scope, limit: Some(RECENT_PUSH_COUNT), ..filter.clone() };
        client.get_contribution_page(pool, &parameters).await
    };
    // A node of the previous release knows no scope, so a short listing uses none.
    if !filter.has_filter()
        && let ContributionPage { contributions, next_cursor: None } = fetch_page(None).await?
    {
        return Ok((contributions, false));
    }
    let ContributionPage { contributions, next_cursor } =
        fetch_page(Some(ListingScope::Recent)).await?;
    let current = PageParameters { scope: Some(ListingScope::Current), ..filter };
    Ok((
        [client.list_contributions(pool, current).await?, contributions].concat(),
        next_cursor.is_some(),
    ))
}

pub async fn list_contributions(
    client: &Client,
    arguments: ListArguments,
    output: Output,
) -> Result<()> {
    use ContributionState::{Inactive, Live, Pending};

    let ListArguments { pool, sort, all, team, slot, state, since: since_ms } = arguments;
    let pool = resolve_pool(client, &pool).await?;
    let scope = since_ms.map(|_| ListingScope::Recent);
    let filter = PageParameters { scope, team, slot, state, since_ms, ..PageParameters::default() };
    let (mut contributions, is_truncated) =
        if all || since_ms.is_some() || matches!(state, Some(Pending | Live | Inactive)) {
            (client.list_contributions(&pool, filter).await?, false)
        } else {
            fetch_latest_entries(client, &pool, filter).await?
        };
    contributions.sort_by_key(|entry| entry.contribution_id);
    contributions.dedup_by_key(|entry| entry.contribution_id);
    if sort == SortKey::Norm {
        let get_norm = |entry: &ContributionEntry| entry.norm.map_or(-1.0, f32::from);
        contributions.sort_by(|left, right| get_norm(right).total_cmp(&get_norm(left)));
    }
    if is_truncated {
        eprintln!(
            "note: older replaced and retracted contributions are omitted; --all or --since lists them"
        );
    }
    let rows =
        create_table(&CONTRIBUTION_HEADER, contributions.iter().map(format_contribution_row));
    let page = ContributionPage { contributions, next_cursor: None };
    output.print_result(&Listing { page, is_truncated }, rows)
}
