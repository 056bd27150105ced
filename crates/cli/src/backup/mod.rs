//! `mergemesh backup`. `docs/reference/backups.md` describes the format.

mod chains;
mod copier;
mod create;
mod deleted_pools;
mod lease;
mod manifest;
mod needs;
mod node_files;
mod object_source;
mod records;
mod repository;
mod restore;
mod s3;

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;

use self::manifest::Manifest;
use crate::output::{Output, format_fields, print_warning};

#[derive(Subcommand)]
pub enum BackupCommand {
    /// Create or update a backup from the data directory of a running or stopped node
    Create(create::CreateArguments),
    /// Write a backup into an empty data directory
    Restore(restore::RestoreArguments),
}

pub fn run_command(command: BackupCommand, output: Output) -> Result<()> {
    // The command blocks this thread, so another one renews its lease.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (Manifest { created_at, record_count, objects, .. }, copied_size) = match command {
        BackupCommand::Create(arguments) => runtime.block_on(create::create_backup(arguments))?,
        BackupCommand::Restore(arguments) => {
            runtime.block_on(restore::restore_backup(arguments))?
        }
    };
    print_warning(&format!(
        "the backup has the node's records of {created_at}; later retractions may be missing, and \
         a restored fleet serves those contributions until they are retracted again"
    ));
    let result = json!({
        "created_at": created_at, "record_count": record_count, "file_count": objects.len(),
        "copied_bytes": copied_size,
    });
    let rows = format_fields!(
        "created at" => created_at, "records" => record_count, "files" => objects.len(),
        "copied bytes" => copied_size,
    );
    output.print_result(&result, rows)
}
