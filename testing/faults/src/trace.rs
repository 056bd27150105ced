//! Prints what a history has about one contribution, to explain a violation.

use std::path::PathBuf;

use anyhow::Result;
use mergemesh_harness::{
    clock::to_seconds, history::History, record::ShortHash, slots::GuardedWrite,
    timeline::build_timelines,
};

pub fn print_trace(directory: PathBuf, id_prefix: &str) -> Result<()> {
    let (history, mut lines) = (History::load(&[directory])?, Vec::new());
    let is_selected = |id: ShortHash| format!("{id:?}").starts_with(&format!("{id_prefix:.16}"));
    for write in history.writes.iter().filter(|w| is_selected(w.get_contribution_id().into())) {
        let (kind, node, hash) = (write.kind, write.node, write.payload_hash);
        lines.push((write.time, format!("{kind:?} of payload {hash:.16} through node {node}")));
        lines.push((write.get_end(), format!("node {node} answers {:?}", write.response)));
    }
    for write in &history.guarded_writes {
        let delta_id = write.action.get_delta().map(|delta| delta.get_contribution_id().into());
        let members = write.action.get_version().into_iter().flat_map(|version| &version.members);
        if members.copied().chain(delta_id).any(is_selected) {
            let GuardedWrite { action, node, head_read, response, .. } = &write.value;
            lines.push((write.time, format!("{action:?} through node {node} with {head_read:?}")));
            lines.push((write.get_end(), format!("node {node} answers {response:?}")));
        }
    }
    for (node, timeline) in build_timelines(&history).iter().enumerate() {
        for change in timeline.changes.iter().filter(|change| is_selected(change.contribution_id)) {
            let verb = if change.is_added { "adds" } else { "removes" };
            lines.push((change.time, format!("node {node} {verb} it")));
        }
        for samples in history.nodes[node].samples.chunk_by(|a, b| a.node_id == b.node_id) {
            lines.push((samples[0].time, format!("node {node} has id {:?}", samples[0].node_id)));
        }
    }
    for probe in history.payload_probes.iter().filter(|probe| is_selected(probe.contribution_id)) {
        lines.push((probe.time, format!("{:?}", probe.value)));
    }
    lines.sort_by_key(|&(time, _)| time);
    lines.iter().for_each(|(time, line)| println!("{:.3} {line}", to_seconds(*time)));
    Ok(())
}
