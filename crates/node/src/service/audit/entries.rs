//! Describes one record as an entry of the audit.

use mergemesh_api::{AuditEntry, AuditTarget, format_annotations, format_time};
use mergemesh_crdt::{
    Add, Attribution, FleetFact, Operation, Promotion, Record, RevokedTokens, SlotAction,
    SlotBatchPart, SlotName, SlotWrite, derive_rollback_id, rank_in_write,
};
use mergemesh_types::{Hash, WriteAction, derive_contribution_id};

use crate::Node;

const MAX_DESCRIBED_SLOT_COUNT: usize = 3;

/// Returns the action and the team that a record without attribution shows, unless it only
/// accompanies another or was written by a node.
fn infer_action(record: &Record, operation: &Operation) -> Option<(WriteAction, Option<String>)> {
    use {Operation as Kind, WriteAction::*};
    let (action, team) = match operation {
        _ if rank_in_write(operation) == 0 => return None,
        Kind::CreatePool(_) => (Create, None),
        Kind::SetFiles(_) => (SetFiles, None),
        Kind::SetPolicy(write) => (SetPolicy, Some(&write.team)),
        Kind::SoftDeletePool(_) => (Delete, None),
        Kind::PurgePool { .. } | Kind::PurgeObserved(_) => (Purge, None),
        Kind::RestorePool { .. } => (Restore, None),
        Kind::Add(add) => (Push, Some(&add.team)),
        Kind::Stage(stage) if record.decode_details().staging_id.is_some() => {
            (Stage, Some(&stage.add.team))
        }
        Kind::Stage(stage) => (Push, Some(&stage.add.team)),
        Kind::WriteSlots(part) if derive_rollback_id(part.write_id) == part.write_id => {
            (Rollback, None)
        }
        Kind::WriteSlots(part) if part.writes.iter().any(|it| it.action == SlotAction::Select) => {
            (Activate, None)
        }
        Kind::WriteSlots(_) => (Deactivate, None),
        Kind::Keep(_) if record.decode_deactivation_id().is_some() => (Deactivate, None),
        Kind::Retract { team, .. } => (Retract, Some(team)),
        Kind::Pin(pin) => (Pin, Some(&pin.team)),
        Kind::Unpin { .. } => (Unpin, None),
        Kind::Promote(promotion) => (Promote, Some(&promotion.team)),
        Kind::Annotate(annotation) => (Annotate, Some(&annotation.team)),
        Kind::Revoke(revocation) => (Revoke, Some(&revocation.revoked_by)),
        Kind::Fleet {
            fact: FleetFact::Finalized { .. } | FleetFact::MemberRemoved { .. }, ..
        } => (ChangeFleet, None),
        _ => return None,
    };
    Some((action, team.cloned()))
}

fn describe_contribution(id: Hash) -> AuditTarget {
    AuditTarget {
        description: format!("{id:.12}"),
        contribution_ids: vec![id],
        ..Default::default()
    }
}

fn describe_push(add: Add, slot: Option<SlotName>) -> AuditTarget {
    let mut target = describe_contribution(derive_contribution_id(&add.payload.hash, add.revision));
    target.description += &format!(" with weight {}", add.weight);
    if let Some(SlotName::Named(name)) = slot {
        target.description += &format!(" in slot {}/{name}", add.team);
        target.name = Some(name);
    }
    target.description.extend(add.label.map(|label| format!(": {label}")));
    target
}

fn describe_slot_writes(SlotBatchPart { mut writes, .. }: SlotBatchPart) -> AuditTarget {
    writes.retain(|write| !write.slot.is_rollback_slot());
    // Such a write only accompanies the contribution's move to another slot.
    if writes.iter().any(|write| write.action != SlotAction::Vacate) {
        writes.retain(|write| write.action != SlotAction::Vacate);
    }
    let describe_write = |SlotWrite { slot, action, contribution_id, weight, .. }: &SlotWrite| {
        let slot = slot
            .get_name()
            .map(|name| format!(" in slot {}/{name}", slot.team))
            .unwrap_or_default();
        match action {
            SlotAction::Select => format!("{contribution_id:.12} live with weight {weight}{slot}"),
            _ => format!("{contribution_id:.12} inactive{slot}"),
        }
    };
    let mut texts =
        Vec::from_iter(writes.iter().take(MAX_DESCRIBED_SLOT_COUNT).map(describe_write));
    if writes.len() > texts.len() {
        texts.push(format!("and {} more", writes.len() - texts.len()));
    }
    let ids = writes
        .iter()
        .flat_map(|write| [write.contribution_id].into_iter().chain(write.previous_id));
    AuditTarget {
        description: texts.join(", "),
        name: writes
            .first()
            .filter(|_| writes.len() == 1)
            .and_then(|it| it.slot.get_name())
            .map(str::to_owned),
        contribution_ids: ids.collect(),
        ..Default::default()
    }
}

fn describe_named_version(name: String, set_digest: Hash) -> AuditTarget {
    let description = format!("{name} at {set_digest:.12}");
    AuditTarget {
        description,
        name: Some(name),
        set_digest: Some(set_digest),
        ..Default::default()
    }
}

fn describe_promotion(Promotion { name, current, previous, minor, .. }: Promotion) -> AuditTarget {
    let mut target = describe_named_version(name, current.version.set_digest);
    let sequence = current.sequence;
    target.description += &match previous.first() {
        _ if minor > 0 => format!(", confirms move {sequence}"),
        Some(source) => format!(", move {sequence} from {:.12}", source.version.set_digest),
        None => format!(", move {sequence}"),
    };
    AuditTarget { sequence: Some(current.sequence), ..target }
}

fn describe_target(operation: Operation) -> AuditTarget {
    let description = match operation {
        Operation::Add(add) => return describe_push(add, None),
        Operation::Stage(stage) => return describe_push(stage.add, Some(stage.slot)),
        Operation::WriteSlots(part) => return describe_slot_writes(part),
        Operation::Keep(keep) => return describe_contribution(keep.contribution_id),
        Operation::Retract { payload_hash, revision, .. }
        | Operation::RestrictResubmission { payload_hash, revision, .. } => {
            return describe_contribution(derive_contribution_id(&payload_hash, revision));
        }
        Operation::Pin(pin) => return describe_named_version(pin.name, pin.set_digest),
        Operation::Unpin { name, set_digest, .. } => {
            return describe_named_version(name, set_digest);
        }
        Operation::Promote(promotion) => return describe_promotion(promotion),
        Operation::Annotate(annotation) => {
            let (set_digest, annotations) =
                (annotation.set_digest, annotation.into_listed_values());
            let description = format!("{set_digest:.12} {}", format_annotations(&annotations));
            return AuditTarget {
                description,
                set_digest: Some(set_digest),
                annotations,
                ..Default::default()
            };
        }
        Operation::CreatePool(it) => {
            format!("{}@{:.12}.{}", it.name, it.compute_recipe_hash(), it.generation)
        }
        Operation::SetFiles(files) => format!("bundle {:.12}", files.bundle.hash),
        Operation::SetPolicy(write) => write.policy.describe_rules(),
        Operation::RestrictActivation { payload_hash, .. } => format!("payload {payload_hash:.12}"),
        Operation::Revoke(revocation) => match revocation.tokens {
            RevokedTokens::Token { token_id } => format!("token {token_id}"),
            RevokedTokens::Team { team, issued_before_ms } => {
                format!("tokens of team {team} issued before {}", format_time(issued_before_ms))
            }
        },
        Operation::Fleet { fact, .. } => match fact {
            FleetFact::Finalized { wire_version } => {
                format!("finalized at wire version {wire_version}")
            }
            FleetFact::Identified { fleet_id } => format!("fleet id {fleet_id:.12}"),
            FleetFact::MemberRemoved { node_id, .. } => format!("removed member {node_id:.12}"),
            fact => format!("{fact:?}"),
        },
        _ => String::new(),
    };
    AuditTarget { description, ..Default::default() }
}

/// Returns `None` unless `record` stands for a write to `pool_id`, which is zero for the fleet.
pub(super) fn create_entry(node: &Node, pool_id: &Hash, record: &Record) -> Option<AuditEntry> {
    let mut operation = record.decode_operation()?;
    if operation.get_pool_id().unwrap_or_default() != *pool_id {
        return None;
    }
    let (action, team, author) = match record.decode_attribution() {
        Some(attribution) => {
            let Attribution { action, author } = attribution?;
            (action, Some(author.team.clone()), Some(author))
        }
        None => infer_action(record, &operation).map(|(action, team)| (action, team, None))?,
    };
    let admin = author.as_ref().map(|author| author.is_admin);
    let (subject, message) = author.map(|it| (it.subject, it.message)).unwrap_or_default();
    let (time_ms, record_id) = record.get_sort_key();
    if let (WriteAction::Retract, Operation::WriteSlots(part)) = (action, &mut operation) {
        node.retain_shared_writes(pool_id, &mut part.writes);
    }
    let restricted_id = match &operation {
        Operation::RestrictActivation { payload_hash, .. } => {
            node.find_payload_id(pool_id, payload_hash, time_ms)
        }
        _ => None,
    };
    let mut target = describe_target(operation);
    target.contribution_ids.extend(restricted_id);
    if let Some(set_digest) = record.decode_rollback_target() {
        target.description = format!("to {set_digest:.12}: {}", target.description);
        target.set_digest = Some(set_digest);
    }
    Some(AuditEntry { record_id, time_ms, action, team, admin, subject, message, target })
}
