//! How current the reads of each command must be.

use mergemesh_client::Freshness;

use super::{ClientCommand, pool::PoolCommand, versions::VersionCommand};

/// Commands that are not listed here write, and so choose a target.
pub fn select_freshness(command: &ClientCommand) -> Freshness {
    use ClientCommand::*;
    match command {
        Pull(_) | FollowTensors(_) | Watch { .. } | Status { .. } => Freshness::Local,
        Version(VersionCommand::Log { annotated: true, .. }) | Audit(_) | Blame(_) => {
            Freshness::Preferred
        }
        Version(VersionCommand::Log { .. } | VersionCommand::Diff { .. }) => Freshness::Local,
        Pool(PoolCommand::List { .. } | PoolCommand::Show { .. })
        | Version(VersionCommand::Pins { .. })
        | Channels { .. }
        | List { .. } => Freshness::Preferred,
        Annotate(arguments) if arguments.pairs.is_empty() => Freshness::Preferred,
        Retract { .. }
        | Pool(PoolCommand::Delete { .. })
        | Version(VersionCommand::Unpin { .. }) => Freshness::RequiredUnlessDiskFull,
        _ => Freshness::Required,
    }
}
