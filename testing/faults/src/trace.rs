//! Prints what a history has about one contribution and its slot, to explain a violation.

use std::path::PathBuf;

use anyhow::Result;
use mergemesh_harness::{
    clock::to_seconds,
    history::History,
    record::ShortHash,
    slots::{GuardedWrite, timeline::SlotTimelines},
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
    let deltas = history.guarded_writes.iter().filter_map(|write| write.action.get_delta());
    let slot = deltas
        .rev()
        .find(|delta| is_selected(delta.get_contribution_id().into()))
        .map(|delta| delta.slot);
    let slots = SlotTimelines::new(&history);
    for write in &history.guarded_writes {
        let effect = slot.and_then(|slot| slots.get_effect(&write.action, slot));
        if effect.is_some()
            || write.action.get_delta().is_some_and(|delta| Some(delta.slot) == slot)
        {
            let GuardedWrite { action, node, head_read, response, .. } = &write.value;
            lines.push((
                write.time,
                format!("{action:?} of {effect:?} through node {node} with {head_read:?}"),
            ));
            lines.push((write.get_end(), format!("node {node} answers {response:?}")));
        }
    }
    for (node, timeline) in build_timelines(&history).iter().enumerate() {
        for change in timeline.changes.iter().filter(|change| is_selected(change.contribution_id)) {
            let verb = if change.is_added { "adds" } else { "removes" };
            lines.push((change.time, format!("node {node} {verb} it")));
        }
        for change in slot.into_iter().flat_map(|slot| slots.get_changes(node, slot)) {
            lines.push((change.time, format!("node {node} serves {:?} in the slot", change.ids)));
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
