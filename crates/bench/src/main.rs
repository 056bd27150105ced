//! The `mergemesh-bench` binary.

mod local;

use clap::Parser;

#[derive(Parser)]
enum Command {
    #[command(flatten)]
    Local(local::LocalCommand),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Local(command) => local::run_command(command),
    }
}
