//! `mergemesh backup`. `docs/reference/backups.md` describes the format.

mod create;
mod deleted_pools;
mod repository;
mod restore;

use std::collections::BTreeSet;

use anyhow::Result;
use clap::Subcommand;
use mergemesh_crdt::{FleetFact, Operation, Record};
use mergemesh_types::Hash;
use serde_json::json;

use self::repository::Manifest;
use crate::output::{Output, format_fields, print_warning};

#[derive(Subcommand)]
pub enum BackupCommand {
    /// Create or update a backup from the data directory of a running or stopped node
    Create(create::CreateArguments),
    /// Write a backup into an empty data directory
    Restore(restore::RestoreArguments),
}

pub async fn run_command(command: BackupCommand, output: Output) -> Result<()> {
    let (Manifest { created_at, record_count, blobs, .. }, copied_size) = match command {
        BackupCommand::Create(arguments) => create::create_backup(arguments).await?,
        BackupCommand::Restore(arguments) => restore::restore_backup(arguments).await?,
    };
    print_warning(&format!(
        "the backup has the node's records of {created_at}; later retractions may be missing, and \
         a restored fleet serves those contributions until they are retracted again"
    ));
    let result = json!({
        "created_at": created_at, "record_count": record_count, "file_count": blobs.len(),
        "copied_bytes": copied_size,
    });
    let rows = format_fields!(
        "created at" => created_at, "records" => record_count, "files" => blobs.len(),
        "copied bytes" => copied_size,
    );
    output.print_result(&result, rows)
}

fn decode_fleet_id(record: &Record) -> Option<Hash> {
    match record.decode_operation()? {
        Operation::Fleet { fact: FleetFact::Identified { fleet_id }, .. } => Some(fleet_id),
        _ => None,
    }
}

/// Only a finalized fleet has an id, and a united one has several.
fn list_fleet_ids(records: &[Record]) -> BTreeSet<Hash> {
    records.iter().filter_map(decode_fleet_id).collect()
}
