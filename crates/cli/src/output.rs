//! Results on standard output, as text or JSON, and errors on standard error.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use mergemesh_api::ErrorCode;
use mergemesh_checkpoint::CheckpointError;
use mergemesh_client::{ClientError, StagedFile, replace_file};
use serde::Serialize;
use serde_json::json;
use tabwriter::TabWriter;

use crate::log_queue::QueuedStderr;

const OUTCOME_UNKNOWN_EXIT_CODE: u8 = 3;

#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
}

/// The context of an error that follows an acknowledged write. It hides the cause's code, which
/// may claim that nothing was changed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SavedWrite(pub String);

/// Formats `name: value` pairs as the rows of a table.
macro_rules! format_fields {
    ($($name:literal => $value:expr),* $(,)?) => {
        vec![$(vec![concat!($name, ":").to_owned(), $value.to_string()]),*]
    };
}
pub(crate) use format_fields;

impl Output {
    /// Prints `value` as one line of JSON, or else `rows` as aligned columns.
    pub fn print_result(self, value: &impl Serialize, rows: Vec<Vec<String>>) -> Result<()> {
        if self.is_json {
            return write_stdout(format!("{}\n", serde_json::to_string(value)?).as_bytes());
        }
        write_stdout(format_table(&rows)?.as_bytes())
    }

    /// Prints a line of text, which is omitted from JSON output.
    pub fn print_progress(self, line: &str) -> Result<()> {
        if self.is_json { Ok(()) } else { write_stdout(format!("{line}\n").as_bytes()) }
    }

    pub fn report_error(self, error: &anyhow::Error) -> ExitCode {
        let text = format!("{error:#}");
        let lines: Vec<_> = text.lines().map(escape_controls).collect();
        // There is nowhere to report a failure of these writes.
        let _ = QueuedStderr.write_all(format!("error: {}\n", lines.join("\n  ")).as_bytes());
        let api_error = match error.downcast_ref() {
            Some(ClientError::Api(api_error)) => Some(api_error),
            _ => error.downcast_ref(),
        };
        let body = match api_error {
            _ if error.is::<SavedWrite>() => json!({"code": "incomplete", "message": text}),
            Some(api_error) => json!(api_error),
            None => json!({"code": classify_local_error(error), "message": text}),
        };
        let _ = self.print_result(&json!({"error": body}), Vec::new());
        match api_error.map(|api_error| api_error.code) {
            Some(ErrorCode::OutcomeUnknown) => OUTCOME_UNKNOWN_EXIT_CODE.into(),
            _ => ExitCode::FAILURE,
        }
    }
}

pub fn print_warning(text: &str) {
    // There is nowhere to report a failure of this write.
    let _ = writeln!(io::stderr(), "warning: {}", escape_controls(text));
}

pub fn format_table(rows: &[Vec<String>]) -> Result<String> {
    let mut table = TabWriter::new(Vec::new());
    for row in rows {
        let cells: Vec<_> = row.iter().map(|cell| escape_controls(cell)).collect();
        writeln!(table, "{}", cells.join("\t"))?;
    }
    // Lines are trimmed after the alignment, since a row without its last tab ends a column.
    let text = String::from_utf8(table.into_inner()?)?;
    Ok(text.lines().flat_map(|line| [line.trim_end(), "\n"]).collect())
}

fn classify_local_error(error: &anyhow::Error) -> &'static str {
    match (error.downcast_ref(), error.downcast_ref::<CheckpointError>()) {
        (Some(ClientError::Connect { .. } | ClientError::Transport { .. }), _) => "unreachable",
        (_, Some(error)) if !error.is_io() => ErrorCode::InvalidPayload.into(),
        _ => "client_error",
    }
}

/// Keeps text from a node or a file from controlling the terminal.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

fn write_stdout(bytes: &[u8]) -> Result<()> {
    match io::stdout().write_all(bytes) {
        // A reader such as `head` has all that it needs.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

pub fn join_values(values: &[impl ToString], separator: &str) -> String {
    values.iter().map(ToString::to_string).collect::<Vec<_>>().join(separator)
}

fn encode_json_file(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok((serde_json::to_string_pretty(value)? + "\n").into_bytes())
}

/// Replaces the file at `path` atomically with `value` as indented JSON.
pub fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(&resolve_symlinks(path), &encode_json_file(value)?, 0o666)
        .with_context(|| format!("cannot write {path:?}"))
}

/// Does what [`write_json_file`] does, but leaves the rename to the returned function.
pub fn stage_json_file<'a>(
    path: &'a Path,
    value: &impl Serialize,
) -> Result<Box<dyn FnOnce() -> Result<()> + 'a>> {
    let (target, describe_failure) =
        (resolve_symlinks(path), move || format!("cannot write {path:?}"));
    ensure!(!target.is_dir(), "cannot write {path:?}, which is a directory");
    let file =
        StagedFile::write(&target, &encode_json_file(value)?).with_context(describe_failure)?;
    Ok(Box::new(move || file.persist(&target).with_context(describe_failure)))
}

/// Does what [`write_json_file`] does unless `path` exists, and returns whether it did.
pub fn create_json_file(path: &Path, value: &impl Serialize) -> Result<bool> {
    match mergemesh_client::create_file(&resolve_symlinks(path), &encode_json_file(value)?, 0o666) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists && path.exists() => Ok(false),
        result => result.map(|()| true).with_context(|| format!("cannot write {path:?}")),
    }
}

/// Returns the target of the symbolic links at `path`, which need not exist. A rename to `path` itself
/// would replace the link, and leave the target's other readers with the old content.
fn resolve_symlinks(path: &Path) -> PathBuf {
    const MAX_LINK_COUNT: usize = 40;
    let mut path = path.to_owned();
    for _ in 0..MAX_LINK_COUNT {
        let Ok(target) = path.read_link() else { break };
        path.pop();
        path.push(target);
    }
    path
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aligns_a_column_after_a_row_with_an_empty_last_cell() {
        let rows = [["REVISION", "LABEL"], ["0", ""], ["1", "math"]];
        let table = format_table(&rows.map(|row| row.map(String::from).to_vec())).unwrap();
        assert_eq!(table, "REVISION  LABEL\n0\n1         math\n");
    }

    #[test]
    fn escapes_only_control_characters() {
        assert_eq!(escape_controls("é \"a\"\t\u{1b}[2J\r"), "é \"a\"\\t\\u{1b}[2J\\r");
    }
}
