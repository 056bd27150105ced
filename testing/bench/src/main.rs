//! The `mergemesh-bench` binary.

mod local;
mod merging;

use clap::Parser;

#[derive(Parser)]
enum Command {
    #[command(flatten)]
    Local(local::LocalCommand),
    #[command(flatten)]
    Merging(merging::MergingCommand),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Local(command) => local::run_command(command),
        Command::Merging(command) => merging::run_command(command),
    }
}
