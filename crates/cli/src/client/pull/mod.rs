//! `pull`.

mod card;
mod follow;
mod follower;
mod output_ids;
mod pool_files;
pub(super) mod progress_log;
pub(super) mod removals;
pub(crate) mod stale_files;
pub(super) mod tensors;
pub(super) mod update;
mod weights;

use std::{
    collections::{BTreeSet, HashSet},
    path::PathBuf,
};

use anyhow::{Result, ensure};
use clap::Args;
use mergemesh_api::{ApiError, ConflictingFiles, ErrorCode, PoolAddress, VersionParameters};
use mergemesh_client::{Client, DownloadedModel, ModelRequest, SelectedVersion};
use mergemesh_types::{BlobRef, Hash, Weight};
use serde_json::{Value, json};

use self::update::PullOutput;
use super::{
    lockfile::{
        FileHashes, check_derived_digest, check_locked_files, check_lockfile_path, create_lockfile,
        mark_lockfile, select_locked_version,
    },
    pool::format_file_conflicts,
    prefix::{resolve_contribution, resolve_generation, resolve_version},
    variant::{apply_weights, parse_weight_pair, resolve_ids},
};
use crate::{
    output::{Output, create_json_file, format_fields, stage_json_file, write_json_file},
    process::run_until_terminated,
    recipe::RecipeArguments,
};

#[derive(Args)]
pub struct PullArguments {
    /// The pool's name or address
    pool: String,
    /// A file if the path ends in .safetensors, otherwise a model directory
    #[arg(long, value_name = "PATH")]
    output: PathBuf,
    /// A set digest, a unique prefix of one, a pin, a channel or latest [default: the lockfile's, else latest]
    #[arg(long, value_name = "DIGEST|NAME")]
    version: Option<String>,
    /// Pull the version that this lockfile names. If the file is absent or a flag selects a version,
    /// write the file instead
    #[arg(long, value_name = "FILE")]
    lockfile: Option<PathBuf>,
    /// Require the latest version to contain this contribution
    #[arg(long, value_name = "ID", conflicts_with = "version")]
    includes: Option<String>,
    /// Require the latest version to reflect the removal of this contribution
    #[arg(long, value_name = "ID", conflicts_with = "version")]
    excludes: Option<String>,
    /// Add these contributions to the version, each in place of its slot's other one
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    with: Vec<String>,
    /// Remove these contributions from the version
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    without: Vec<String>,
    /// Give a contribution of the version, or of --with, another weight. It may be repeated
    #[arg(long, value_name = "ID=W", value_delimiter = ',', value_parser = parse_weight_pair)]
    weight: Vec<(String, Weight)>,
    /// Write README.md into the directory, with the digest, the recipe, the contributions and the scores
    #[arg(long)]
    card: bool,
    /// Keep the output at latest, or at the channel in --version, until interrupted
    #[arg(long, conflicts_with_all = ["includes", "excludes", "with", "without", "weight", "RecipeArguments"])]
    follow: bool,
    /// Run this shell command after the first pull and after each update, and wait for it
    #[arg(long, value_name = "COMMAND", requires = "follow")]
    exec: Option<String>,
    #[command(flatten, next_help_heading = "Derive the same set under another recipe")]
    recipe: RecipeArguments,
}

async fn select_version(
    client: &Client,
    pool: &PoolAddress,
    arguments: &PullArguments,
) -> Result<VersionParameters> {
    let mut parameters = VersionParameters::default();
    if let Some(version) = arguments.version.clone() {
        parameters.version = Some(resolve_version(client, pool, version).await?);
    }
    if let Some(id) = &arguments.includes {
        parameters.includes = Some(resolve_contribution(client, pool, id).await?);
    }
    if let Some(id) = &arguments.excludes {
        parameters.excludes = Some(resolve_contribution(client, pool, id).await?);
    }
    let with = resolve_ids(client, pool, &arguments.with).await?;
    let without = resolve_ids(client, pool, &arguments.without).await?;
    let recipe = arguments.recipe.clone().into();
    let variant = VersionParameters { with, without, recipe, ..Default::default() };
    let is_digest =
        parameters.version.as_ref().is_some_and(|it| it.parse::<mergemesh_types::Hash>().is_ok());
    if is_digest && arguments.weight.is_empty() {
        // A folded version that no history has can be the origin of a variant, but has no manifest.
        parameters = VersionParameters {
            version: parameters.version,
            includes: parameters.includes,
            excludes: parameters.excludes,
            ..variant
        };
    } else if variant.is_variant() || !arguments.weight.is_empty() {
        // A retry then continues the same derivation, however often the version moves meanwhile.
        let origin = client.get_manifest(pool, &parameters).await?;
        parameters = VersionParameters { version: Some(origin.set_digest.to_string()), ..variant };
        if !arguments.weight.is_empty() {
            parameters =
                apply_weights(client, pool, &origin, parameters, &arguments.weight).await?;
        }
    }
    Ok(parameters)
}

pub async fn pull_model(client: &Client, arguments: PullArguments, output: Output) -> Result<()> {
    if arguments.card && !PullOutput::new(arguments.output.clone()).is_directory {
        let message = format!("--card needs a directory as --output, got {:?}", arguments.output);
        return Err(ApiError::new(ErrorCode::InvalidParameter, message).into());
    }
    if arguments.follow {
        return follow::follow_version(client, arguments, output).await;
    }
    // After a failover, the name alone could select another pool for the remaining files.
    let pool = resolve_generation(client, &arguments.pool).await?;
    let mut version = select_version(client, &pool, &arguments).await?;
    let mut pull = Pull::new(client, pool, &arguments).await?;
    pull.must_keep_lockfile = version == VersionParameters::default();
    let update_output = async {
        loop {
            let existing_lockfile =
                pull.lockfile.take_if(|path| pull.must_keep_lockfile && path.exists());
            let mut locked = None;
            if let Some(path) = &existing_lockfile {
                let (parameters, set_digest, files) =
                    select_locked_version(client, &pull.pool, path).await?;
                (version, locked) = (parameters, Some((path, set_digest)));
                pull.locked_files =
                    Some((path.clone(), files)).filter(|_| pull.target.is_directory);
            }
            // A node derives a variant under another recipe again for the download.
            let check_model = |model: &DownloadedModel| {
                locked.map_or(Ok(()), |(path, digest)| {
                    check_derived_digest(path, digest, model.set_digest)
                })
            };
            match pull.pull_version(&version, None, check_model).await {
                Err(error) if error.is::<LockfileCreated>() => {}
                Err(error) if error.is::<update::OutputReleased>() => {
                    pull.target.held_lock = error.downcast::<update::OutputReleased>()?.0;
                    version = select_version(client, &pull.pool, &arguments).await?;
                    pull.lockfile.clone_from(&arguments.lockfile);
                }
                result => return Ok((result?, existing_lockfile)),
            }
        }
    };
    let (model, existing_lockfile) = run_until_terminated(update_output).await?;
    pull.target.held_lock = None;
    let retracted = match version.has_recipe() && model.retracted_count > 0 {
        // A model of another recipe is no version of the pool, so its digest selects no manifest.
        true => BTreeSet::from_iter(client.get_manifest(&pull.pool, &version).await?.retracted),
        false => list_retracted(client, &pull.pool, &model).await?,
    };
    let (value, mut rows) = pull.describe_result(&model, &retracted);
    if let Some(path) = existing_lockfile {
        let note = format!("{} (--version latest updates it)", path.display());
        rows.extend(format_fields!("locked by" => note));
    }
    output.print_result(&value, rows)
}

#[derive(Debug, thiserror::Error)]
#[error("another command has created the lockfile during the download")]
struct LockfileCreated;

/// What the updates of one command have in common.
struct Pull<'a> {
    client: &'a Client,
    pool: PoolAddress,
    target: PullOutput,
    /// The lockfile to write.
    lockfile: Option<PathBuf>,
    /// Whether an existing lockfile selects the version, and so is never replaced.
    must_keep_lockfile: bool,
    /// The lockfile that selects the version of a directory, and the files that it lists.
    locked_files: Option<(PathBuf, FileHashes)>,
    conflicting_files: Vec<ConflictingFiles>,
}

impl<'a> Pull<'a> {
    async fn new(client: &'a Client, pool: PoolAddress, arguments: &PullArguments) -> Result<Self> {
        let mut target = PullOutput::new(arguments.output.clone());
        target.has_card = arguments.card;
        let (lockfile, mut conflicting_files) = (arguments.lockfile.clone(), Vec::new());
        if let Some(path) = &lockfile {
            check_lockfile_path(path, &target.find_model_path())?;
        }
        if target.is_directory {
            conflicting_files = client.get_pool(&pool).await?.conflicting_files;
        }
        Ok(Self {
            client,
            pool,
            target,
            lockfile,
            must_keep_lockfile: false,
            locked_files: None,
            conflicting_files,
        })
    }

    /// `check` runs after the download, and its error leaves the output as it is. With `old_ids`, it
    /// gets the manifest and their removals.
    async fn update_output(
        &self,
        parameters: &VersionParameters,
        known_file: Option<BlobRef>,
        old_ids: Option<&HashSet<Hash>>,
        check: impl AsyncFnOnce(&DownloadedModel, Option<&SelectedVersion>) -> Result<()>,
    ) -> Result<DownloadedModel> {
        let no_ids = HashSet::new();
        let needs_manifest = self.lockfile.is_some() || self.target.has_card;
        let old_ids = old_ids.or(needs_manifest.then_some(&no_ids));
        let request = ModelRequest { pool: &self.pool, parameters, old_ids, known_file };
        let (mut staged_lockfile, mut unmarked_lockfile) = (None, None);
        let prepare_lockfile = async |model: &DownloadedModel,
                                      version: Option<SelectedVersion>,
                                      files| {
            if let Some((path, locked_files)) = &self.locked_files {
                check_locked_files(path, locked_files, &files)?;
            }
            check(model, version.as_ref()).await?;
            let Some((path, version)) = self.lockfile.as_ref().zip(version) else {
                return Ok(());
            };
            let lockfile =
                create_lockfile(self.client, &self.pool, version.manifest, parameters, files).await;
            if self.must_keep_lockfile {
                ensure!(create_json_file(path, &lockfile)?, LockfileCreated);
            } else {
                staged_lockfile = Some((model.set_digest, stage_json_file(path, &lockfile)?));
                if !model.unchanged {
                    unmarked_lockfile = mark_lockfile(path, model)?;
                }
            }
            Ok(())
        };
        let result = self.target.update(self.client, request, prepare_lockfile).await;
        // An update can also fail after it has replaced the output.
        if let Some((set_digest, persist_lockfile)) = staged_lockfile
            && (result.is_ok() || self.target.read_set_digest() == Some(set_digest))
        {
            persist_lockfile()?;
        } else if let Some((path, content)) = self.lockfile.as_ref().zip(unmarked_lockfile) {
            // The update's error is the one to report, and a mark that remains is safe.
            let _ = write_json_file(path, &content);
        }
        result
    }

    /// Returns the result as JSON, and as the rows of a table.
    fn describe_result(
        &self,
        model: &DownloadedModel,
        retracted: &BTreeSet<Hash>,
    ) -> (Value, Vec<Vec<String>>) {
        let (path, mut value) = (&self.target.find_model_path(), json!(model));
        value["output"] = path.to_string_lossy().into();
        let mut rows = format_fields!(
            "set digest" => model.set_digest,
            "model hash" => model.model_hash,
            "bytes" => model.size,
            "output" => path.display(),
        );
        if model.unchanged {
            rows.extend(format_fields!("unchanged" => "the output already had this model"));
        } else if model.patched {
            rows.extend(format_fields!("patch bytes" => model.transferred_size));
        }
        rows.extend(
            model.patch_error.iter().flat_map(|text| format_fields!("patch failed" => text)),
        );
        rows.extend(format_file_conflicts(&self.conflicting_files));
        value["conflicting_files"] = json!(self.conflicting_files);
        if !retracted.is_empty() {
            rows.extend(retracted.iter().flat_map(|id| format_fields!("since retracted" => id)));
            (value["retracted"], value["retracted_count"]) =
                (json!(retracted), json!(retracted.len()));
        }
        (value, rows)
    }
}

async fn list_retracted(
    client: &Client,
    pool: &PoolAddress,
    model: &DownloadedModel,
) -> Result<BTreeSet<Hash>> {
    if model.retracted_count == 0 {
        return Ok(BTreeSet::new());
    }
    // The model's headers list only the first ids.
    let version = VersionParameters::for_digest(model.set_digest);
    Ok(BTreeSet::from_iter(client.get_manifest(pool, &version).await?.retracted))
}
