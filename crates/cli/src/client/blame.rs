//! `blame`.

use std::{
    collections::BTreeMap,
    env, fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use mergemesh_api::{
    ApiError, ErrorCode, IdList, Manifest, PoolAddress, VersionParameters, quote_text,
};
use mergemesh_client::{Client, DownloadedModel, ModelRequest};
use mergemesh_types::Hash;
use serde::Serialize;
use serde_json::json;

use super::{
    prefix::{resolve_generation, resolve_version},
    pull::update::PullOutput,
    shell::{capture_shell_output, format_id_variable},
    variant::fetch_entries,
    versions::create_table,
};
use crate::{
    output::{Output, escape_controls, join_values},
    process::run_until_terminated,
};

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Grouping {
    Contribution,
    Team,
}

#[derive(Args)]
pub struct BlameArguments {
    /// The pool's name or address
    pool: String,
    /// A shell command that scores the model in MERGEMESH_MODEL_DIRECTORY, and prints a number as its last line
    #[arg(long, value_name = "COMMAND")]
    exec: String,
    /// A set digest, a unique prefix of one, a pin, a channel or latest
    #[arg(long, value_name = "VERSION", default_value = "latest")]
    version: String,
    /// What each variant omits
    #[arg(long, value_name = "GROUPING", default_value = "contribution")]
    by: Grouping,
    /// The score is an accuracy, for example. By default it is a loss
    #[arg(long)]
    higher_is_better: bool,
    /// Where to store two models during the command [default: the temporary directory]
    #[arg(long, value_name = "PATH")]
    work_directory: Option<PathBuf>,
    /// Print each model before its command runs, for the Python package
    #[arg(long, hide = true)]
    print_models: bool,
}

/// The contributions that one variant omits.
#[derive(Serialize)]
struct Group {
    teams: Vec<String>,
    contribution_ids: Vec<Hash>,
    /// Empty for a team.
    label: String,
}

#[derive(Serialize)]
struct ScoredVariant {
    #[serde(flatten)]
    group: Group,
    set_digest: Hash,
    score: f64,
    /// Positive if the variant is better than the version.
    improvement: f64,
}

async fn list_groups(
    client: &Client,
    pool: &PoolAddress,
    manifest: &Manifest,
    grouping: Grouping,
) -> Result<Vec<Group>> {
    let mut groups = BTreeMap::new();
    for entry in fetch_entries(client, pool, manifest).await? {
        let (id, mut teams) = (entry.contribution_id, entry.owners);
        teams.sort();
        let (key, label) = match grouping {
            Grouping::Contribution => ((teams.clone(), Some(id)), entry.label),
            Grouping::Team => ((teams.clone(), None), String::new()),
        };
        let group = Group { teams, contribution_ids: Vec::new(), label };
        groups.entry(key).or_insert(group).contribution_ids.push(id);
    }
    for Group { teams, contribution_ids, .. } in groups.values() {
        IdList::new(contribution_ids.clone())
            .with_context(|| format!("cannot omit team {}", teams.join(",")))?;
    }
    Ok(groups.into_values().collect())
}

/// `pull` replaces files by renames, so an update of `target` does not change `source`.
fn link_directory(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (source, target) = (entry.path(), target.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            link_directory(&source, &target)?;
        } else if fs::hard_link(&source, &target).is_err() {
            fs::copy(&source, &target)?;
        }
    }
    Ok(())
}

/// Accepts `nan` and `inf`, which a harmful contribution may cause.
fn parse_score(stdout: &[u8]) -> Result<f64> {
    let text = String::from_utf8_lossy(stdout);
    let line = text.trim_end().rsplit(['\n', '\r']).next().unwrap_or_default().trim();
    line.parse().ok().with_context(|| {
        format!("expected a number as the last line of --exec, got {}", quote_text(line))
    })
}

struct Scorer<'a> {
    client: &'a Client,
    pool: &'a PoolAddress,
    arguments: &'a BlameArguments,
    output: Output,
    model_count: usize,
    transferred_size: u64,
}

impl Scorer<'_> {
    async fn pull_model(
        &mut self,
        directory: &Path,
        parameters: &VersionParameters,
    ) -> Result<DownloadedModel> {
        let request = ModelRequest { pool: self.pool, parameters, old_ids: None, known_file: None };
        let target = PullOutput::new(directory.to_owned());
        let model = target.update(self.client, request, async |_, _, _| Ok(())).await?;
        self.transferred_size += model.transferred_size;
        Ok(model)
    }

    /// Returns the digest and the score of the model number `index`, which omits `ids`. It is a patch
    /// from the version in `origin_directory`, which a node serves or pins, and so need not cache.
    async fn score_model(
        &mut self,
        index: usize,
        (origin_directory, origin_digest): (&Path, Hash),
        ids: &[Hash],
    ) -> Result<(Hash, f64)> {
        let directory = origin_directory.with_file_name(format!("model-{index}"));
        link_directory(origin_directory, &directory)
            .with_context(|| format!("cannot write {directory:?}"))?;
        let without = IdList::new(ids.to_vec())?;
        let parameters =
            VersionParameters { without, ..VersionParameters::for_digest(origin_digest) };
        let DownloadedModel { set_digest, model_hash, .. } =
            self.pull_model(&directory, &parameters).await?;
        if self.arguments.print_models {
            let path = directory.to_string_lossy();
            let value = json!({"directory": path, "index": index, "count": self.model_count});
            self.output.print_result(&value, Vec::new())?;
        }
        let model_path = PullOutput::new(directory.clone()).find_model_path();
        let variables = [
            ("MERGEMESH_MODEL_DIRECTORY", directory.clone().into_os_string()),
            ("MERGEMESH_MODEL_PATH", model_path.into()),
            ("MERGEMESH_POOL", self.pool.to_string().into()),
            ("MERGEMESH_SET_DIGEST", set_digest.to_string().into()),
            ("MERGEMESH_MODEL_HASH", model_hash.to_string().into()),
            ("MERGEMESH_REMOVED", format_id_variable(ids).into()),
        ];
        let result = capture_shell_output(&self.arguments.exec, variables).await?;
        ensure!(result.status.success(), "--exec ended with {}", result.status);
        fs::remove_dir_all(&directory).with_context(|| format!("cannot delete {directory:?}"))?;
        Ok((set_digest, parse_score(&result.stdout)?))
    }

    fn print_progress(&self, index: usize, subject: &str, score: f64) {
        let (number, count, subject) = (index + 1, self.model_count, escape_controls(subject));
        // There is nowhere to report a failure of this write.
        let _ = writeln!(io::stderr(), "[{number}/{count}] {subject}: {score}");
    }
}

fn format_ids(ids: &[Hash]) -> String {
    join_values(&Vec::from_iter(ids.iter().map(|id| format!("{id:.12}"))), ",")
}

fn format_variant_row(variant: &ScoredVariant) -> Vec<String> {
    vec![
        format!("{:+.6}", variant.improvement),
        variant.score.to_string(),
        variant.group.teams.join(","),
        format_ids(&variant.group.contribution_ids),
        variant.group.label.clone(),
    ]
}

async fn score_variants(client: &Client, arguments: BlameArguments, output: Output) -> Result<()> {
    let pool = &resolve_generation(client, &arguments.pool).await?;
    let version = Some(resolve_version(client, pool, arguments.version.clone()).await?);
    let manifest =
        client.get_manifest(pool, &VersionParameters { version, ..Default::default() }).await?;
    let (set_digest, ids) = (manifest.set_digest, manifest.list_ids());
    if let Some(id) = manifest.retracted.iter().find(|id| ids.contains(id)) {
        let message = format!(
            "version {set_digest} has retracted contribution {id}, so no node can derive its \
             variants; remove that first with promote --without"
        );
        return Err(ApiError::new(ErrorCode::VersionGone, message).into());
    }
    let groups = list_groups(client, pool, &manifest, arguments.by).await?;
    let parent = arguments.work_directory.clone().unwrap_or_else(env::temp_dir);
    let work_directory = tempfile::TempDir::with_prefix_in("mergemesh-blame-", &parent)
        .with_context(|| format!("cannot create a directory in {parent:?}"))?;
    let origin = (&*work_directory.path().join("origin"), set_digest);
    let (arguments, model_count) = (&arguments, groups.len() + 1);
    let mut scorer = Scorer { client, pool, arguments, output, model_count, transferred_size: 0 };
    scorer.pull_model(origin.0, &VersionParameters::for_digest(set_digest)).await?;
    let (_, origin_score) = scorer.score_model(0, origin, &[]).await?;
    scorer.print_progress(0, &format!("version {set_digest:.12}"), origin_score);
    let convert_to_loss = |score: f64| if arguments.higher_is_better { -score } else { score };
    let mut ranking = Vec::new();
    for (index, group) in (1..).zip(groups) {
        let ids = &group.contribution_ids;
        let subject = format!("without {} of team {}", format_ids(ids), group.teams.join(","));
        let (set_digest, score) = (scorer.score_model(index, origin, ids).await)
            .with_context(|| format!("cannot score the version {subject}"))?;
        scorer.print_progress(index, &subject, score);
        let improvement = convert_to_loss(origin_score) - convert_to_loss(score);
        ranking.push(ScoredVariant { group, set_digest, score, improvement });
    }
    // `min` turns NaN into the worst loss.
    let get_loss = |variant: &ScoredVariant| convert_to_loss(variant.score).min(f64::INFINITY);
    ranking.sort_by(|left, right| get_loss(left).total_cmp(&get_loss(right)));
    let direction = if arguments.higher_is_better { "higher" } else { "lower" };
    output.print_progress(&format!(
        "version {set_digest} scores {origin_score}, and {direction} is better; the most harmful is first"
    ))?;
    let header = ["IMPROVEMENT", "SCORE WITHOUT", "TEAM", "ID", "LABEL"];
    let value = json!({
        "set_digest": set_digest,
        "score": origin_score,
        "ranking": ranking,
        "transferred_size": scorer.transferred_size,
    });
    output.print_result(&value, create_table(&header, ranking.iter().map(format_variant_row)))
}

pub async fn rank_contributions(
    client: &Client,
    arguments: BlameArguments,
    output: Output,
) -> Result<()> {
    run_until_terminated(score_variants(client, arguments, output)).await
}
