//! The members of the fleet. A member is a node id, and an address only says where to dial.
//!
//! A node that fails two dials is marked down, and refutes that with a higher incarnation, as in SWIM. A
//! node that is shutting down marks itself as stopped, which tells a wait for the fleet that it serves
//! nothing. Waits cover every other member until its [`removal`], even after a [`succession`].

mod exchange;
mod removal;
mod succession;
#[cfg(test)]
mod tests;
mod union;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_types::Hash;
use rand::Rng;

pub use self::removal::{MemberSelection, RemovalError};
use self::succession::Succession;
use super::{
    dial_table::DialTable,
    directory::{Directory, Entry, EntryKey, State, mix_bits},
    links::Links,
    tuning::{
        MAX_MARK_SKEW_MS, MEMBER_SAMPLE_SIZE, MEMBER_SAVE_INTERVAL, REFUTATION_INTERVAL,
        SUSPICION_TIMEOUT,
    },
};
use crate::{Effect, Identity, LinkId, Member, Now, context::Context, wire::hash_address};

/// A process that a fleet-wide answer must cover, and that has not answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SilentMember {
    pub identity: Identity,
    pub is_live: bool,
    /// Whether another process has taken its address or its data directory.
    pub is_superseded: bool,
    /// Whether it has announced its shutdown, and can serve again only through an awaited member.
    pub has_stopped: bool,
}

/// A member that was saved before the catch-up would count as remembered after a restart.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SaveScope {
    Nothing,
    /// This node has adopted a fleet, and has not caught up with it.
    OwnEntry,
    AllEntries,
}

pub(crate) struct Membership {
    pub(super) identity: Identity,
    /// The key of this node's address.
    pub(super) own_key: u64,
    directory: Directory,
    /// The members that the disk listed at the start, this node included. It is empty on a new node.
    remembered: Vec<Arc<Member>>,
    /// Whether an earlier process has adopted a fleet and not caught up with it, so that the disk lists only this node.
    pub has_unfinished_adoption: bool,
    /// Members that are marked down but still within [`SUSPICION_TIMEOUT`], with its end.
    suspects: BTreeMap<EntryKey, Duration>,
    /// Changes to flood, with the links that each has arrived on.
    updates: BTreeMap<EntryKey, (Arc<Member>, Vec<LinkId>)>,
    refuted_incarnation: Option<u64>,
    /// By node id, the highest incarnation that a stored record has removed.
    removed_incarnations: BTreeMap<Hash, u64>,
    /// The node id and the incarnation of each `ShutdownRevoked` fact.
    revoked_shutdowns: BTreeSet<(Hash, u64)>,
    applied_fact_count: usize,
    succession: Succession,
    /// Grows whenever the set of live members, or the wire version of one, changes.
    pub(super) view_number: u64,
    /// Whether the last save has the current members, and has not failed.
    is_saved: bool,
    save_scope: SaveScope,
    next_flush: Duration,
    next_refutation: Duration,
    next_repair: Duration,
    next_save: Duration,
}

/// Counts the node ids that count toward a majority.
fn count_node_ids<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    let persistent = members.filter(|member| !member.identity.is_ephemeral());
    BTreeSet::from_iter(persistent.map(|member| member.identity.node_id)).len()
}

impl Membership {
    pub(super) fn new(identity: &Identity, restored: Vec<Arc<Member>>, now: Now) -> Self {
        let own_key = EntryKey::new(identity);
        let remembered = Vec::from_iter(restored.iter().filter(|it| !it.is_superseded).cloned());
        let mut membership = Self {
            identity: identity.clone(),
            own_key: own_key.address_key,
            directory: Directory::new(own_key),
            remembered: if remembered.len() > 1 { remembered } else { Vec::new() },
            has_unfinished_adoption: restored.len() == 1,
            suspects: BTreeMap::new(),
            updates: BTreeMap::new(),
            refuted_incarnation: None,
            removed_incarnations: BTreeMap::new(),
            revoked_shutdowns: BTreeSet::new(),
            applied_fact_count: 0,
            succession: Succession::default(),
            view_number: 1,
            is_saved: false,
            save_scope: SaveScope::Nothing,
            next_flush: now.elapsed,
            next_refutation: now.elapsed,
            next_repair: now.elapsed,
            next_save: now.elapsed,
        };
        for mut member in restored {
            // This node may have seen it start since the save, unless that save was the process's last
            // action. Only that one has the member counts. Peers repeat an announcement that holds.
            if member.has_stopped
                && member.remembered_count.is_none()
                && !member.is_superseded
                && !member.has_left_fleet()
                && member.identity.node_id != identity.node_id
            {
                Arc::make_mut(&mut member).has_stopped = false;
            }
            let is_live = member.is_up();
            membership.store_member(member, is_live);
        }
        // The clock usually exceeds every earlier incarnation; otherwise refutation corrects it.
        membership.store_member(Arc::new(Member::new(identity.clone(), now.unix_ms)), true);
        membership
    }

    /// Keeps only this node's entry.
    pub(super) fn forget_members(&mut self) {
        let own = self.get_own_member();
        self.directory = Directory::new(self.directory.own_key);
        self.suspects.clear();
        self.updates.clear();
        self.store_member(own, true);
    }

    fn store_member(&mut self, member: Arc<Member>, is_live: bool) {
        let key = EntryKey::new(&member.identity);
        let state = match is_live {
            _ if key == self.directory.own_key => State::Live,
            _ if member.is_superseded => State::Superseded,
            _ if self.is_removed(&member) => State::Removed,
            true => State::Live,
            false => State::Down,
        };
        let previous = self.directory.insert_entry(key, Entry { member: member.clone(), state });
        let unchanged =
            previous.filter(|it| it.state == state && it.member.identity == member.identity);
        let is_same_release = |it: &&Entry| it.member.wire_version == member.wire_version;
        self.view_number += u64::from(unchanged.as_ref().filter(is_same_release).is_none());
        self.is_saved &= unchanged.is_some_and(|previous| {
            previous.member.has_stopped == member.has_stopped && !self.is_removed(&previous.member)
        });
    }

    pub fn merge_member(&mut self, mut member: Arc<Member>, source: LinkId, now: Now) {
        let key = EntryKey::new(&member.identity);
        let current = self.directory.get_entry(key);
        if let Some(current) = current
            && current.member.get_precedence() >= member.get_precedence()
        {
            if current.member.get_precedence() == member.get_precedence()
                && let Some((_, sources)) = self.updates.get_mut(&key)
            {
                sources.push(source);
            }
            return;
        }
        if key == self.directory.own_key {
            return self.refute_incarnation(member.incarnation);
        }
        // A selection by time down must not depend on the clock of the node that has marked the member.
        let is_skewed = |time: u64| time.abs_diff(now.unix_ms) > MAX_MARK_SKEW_MS;
        if current.is_some() && member.down_at_ms.is_some_and(is_skewed) {
            Arc::make_mut(&mut member).down_at_ms = Some(now.unix_ms);
        }
        let was_live = current.is_some_and(|current| current.state == State::Live);
        if member.is_up() {
            self.suspects.remove(&key);
        } else if was_live {
            self.suspects.entry(key).or_insert(now.elapsed + SUSPICION_TIMEOUT);
        }
        self.store_member(member.clone(), was_live || member.is_up());
        self.updates.insert(key, (member, vec![source]));
    }

    /// Raises this node's incarnation above `incarnation` at the next tick that allows it.
    pub fn refute_incarnation(&mut self, incarnation: u64) {
        if incarnation >= self.get_own_member().incarnation {
            self.refuted_incarnation = self.refuted_incarnation.max(Some(incarnation));
        }
    }

    fn mark_member_down(&mut self, member: &Member, now: Now) {
        let member = Member { down_at_ms: Some(now.unix_ms), ..member.clone() };
        self.merge_member(Arc::new(member), LinkId::LOCAL, now);
    }

    pub(super) fn mark_address_down(&mut self, address: &str, now: Now) {
        // Behind a NAT, a node may be unable to dial itself.
        if *address == *self.identity.address {
            return;
        }
        let entries = self.directory.iter_address_entries(hash_address(address));
        let members = entries.filter(|entry| entry.is_current()).map(|entry| entry.member.clone());
        Vec::from_iter(members).iter().for_each(|member| self.mark_member_down(member, now));
    }

    /// Counts the node ids that this node's disk lists after a shutdown now, without the removed ones.
    fn count_remembered_nodes(&self) -> usize {
        if self.save_scope == SaveScope::AllEntries || self.remembered.is_empty() {
            return count_node_ids(self.iter_entries());
        }
        count_node_ids(self.remembered.iter().map(|it| &**it).filter(|it| !self.is_removed(it)))
    }

    /// Tells every linked peer that this process serves nothing from now on.
    pub(super) fn announce_shutdown(&mut self, context: &mut Context, links: &Links) {
        let own = self.get_own_member();
        let own = Arc::new(Member {
            incarnation: own.incarnation.max(self.refuted_incarnation.take().unwrap_or(0)),
            down_at_ms: Some(context.unix_ms),
            has_stopped: true,
            remembered_count: Some(self.count_remembered_nodes() as u32),
            ..Member::clone(&own)
        });
        self.store_member(own.clone(), true);
        for link in links.get_ids() {
            exchange::send_members(context, links, link, vec![own.clone()]);
        }
        // A copy of the directory that starts at another address then supersedes this process.
        if self.save_scope != SaveScope::Nothing {
            self.save_members(context);
        }
    }

    /// Saves the announcements for the next start. The process must handle no event afterwards.
    pub(super) fn finish_shutdown(&self, context: &mut Context) {
        if self.save_scope != SaveScope::Nothing {
            context.emit_effect(Effect::SaveMembers(self.iter_saved_members().collect()));
        }
    }

    pub fn has_announced_shutdown(&self, identity: &Identity) -> bool {
        self.directory.get_entry(EntryKey::new(identity)).is_some_and(|it| it.member.has_stopped)
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context, links: &Links) {
        let now = context.now;
        self.check_own_address(links, context.get_time());
        for (key, _) in Vec::from_iter(self.suspects.extract_if(.., |_, end| *end <= now)) {
            if let Some(entry) = self.directory.get_entry(key) {
                self.store_member(entry.member.clone(), false);
            }
        }
        if now >= self.next_refutation
            && let Some(refuted) = self.refuted_incarnation.take()
        {
            self.next_refutation = now + REFUTATION_INTERVAL;
            let own = self.get_own_member();
            let own =
                Arc::new(Member { incarnation: refuted.saturating_add(1), ..Member::clone(&own) });
            self.store_member(own.clone(), true);
            self.updates.insert(self.directory.own_key, (own, Vec::new()));
        }
        if now >= self.next_flush && !self.updates.is_empty() {
            self.flush_member_updates(context, links);
        }
        if self.save_scope != SaveScope::Nothing && now >= self.next_save && !self.is_saved {
            self.save_members(context);
        }
    }

    pub(super) fn start_saving_members(&mut self) {
        (self.save_scope, self.is_saved) = (SaveScope::AllEntries, false);
        self.next_save = Duration::ZERO;
    }

    /// Makes this a new node, also after a restart. The nodes that it has met while it was empty are no
    /// majority of the fleet that it adopts.
    pub(super) fn discard_saved_members(&mut self, context: &mut Context) {
        self.remembered.clear();
        self.save_scope = SaveScope::OwnEntry;
        self.save_members(context);
    }

    pub(super) fn handle_save_result(&mut self, is_durable: bool) {
        self.is_saved &= is_durable;
    }

    /// Iterates over the entries in the scope of a save, starting with this node's.
    fn iter_saved_members(&self) -> impl Iterator<Item = Arc<Member>> {
        let others = self.directory.iter_entries().filter(|(key, _)| {
            self.save_scope == SaveScope::AllEntries && **key != self.directory.own_key
        });
        [self.get_own_member()].into_iter().chain(others.map(|it| it.1.member.clone()))
    }

    fn save_members(&mut self, context: &mut Context) {
        (self.next_save, self.is_saved) = (context.now + MEMBER_SAVE_INTERVAL, true);
        let members = self.iter_saved_members().map(|mut member| {
            if member.remembered_count.is_some() {
                Arc::make_mut(&mut member).remembered_count = None;
            }
            member
        });
        context.emit_effect(Effect::SaveMembers(members.collect()));
    }

    pub fn has_updates(&self) -> bool {
        !self.updates.is_empty() || self.refuted_incarnation.is_some()
    }
}

/// Who the members are.
impl Membership {
    pub fn get_own_member(&self) -> Arc<Member> {
        let entry = self.directory.get_entry(self.directory.own_key);
        entry.expect("the own entry is never removed").member.clone()
    }

    pub fn get_remembered_members(&self) -> &[Arc<Member>] {
        &self.remembered
    }

    /// Returns whether the directory has any entry of `node_id`, even a removed or superseded one.
    pub fn is_node_known(&self, node_id: Hash) -> bool {
        self.directory.iter_node_entries(node_id).next().is_some()
    }

    /// Lists the `count` nodes that have been down longest, superseded and removed ones included.
    pub fn list_longest_down_ids(&self, count: usize) -> Vec<Hash> {
        let members = self.directory.iter_entries().map(|(_, entry)| &entry.member);
        let down = members.filter_map(|it| Some((it.down_at_ms?, it.identity.node_id)));
        BTreeSet::from_iter(down).into_iter().take(count).map(|(_, node_id)| node_id).collect()
    }

    /// Iterates over the members, this node included. Copies of a data directory each have an entry.
    pub fn iter_entries(&self) -> impl Iterator<Item = &Member> {
        let entries = self.directory.iter_entries().filter(|(_, entry)| entry.is_current());
        entries.map(|(_, entry)| &*entry.member)
    }

    /// Iterates over those of [`Self::iter_entries`] that are not ephemeral.
    pub fn iter_persistent_entries(&self) -> impl Iterator<Item = &Member> {
        self.iter_entries().filter(|member| !member.identity.is_ephemeral())
    }

    /// Iterates over those of [`Self::iter_entries`] that are not known to be down, with their address keys.
    pub fn iter_live_entries(&self) -> impl Iterator<Item = (u64, &Member)> {
        let entries = self.directory.iter_entries().filter(|(_, entry)| entry.state == State::Live);
        entries.map(|(key, entry)| (key.address_key, &*entry.member))
    }

    /// Returns the number of distinct node ids that are not known to be down, this node included.
    pub fn count_members(&self) -> usize {
        BTreeSet::from_iter(self.iter_live_entries().map(|(_, it)| it.identity.node_id)).len()
    }

    /// Returns whether fleet-wide answers list `entry`. A successor does not prove that it has ended.
    fn is_listed(&self, entry: &Entry) -> bool {
        entry.is_current() || !self.is_removed(&entry.member) && !self.is_stopped(&entry.member)
    }

    fn iter_listed_entries(&self) -> impl Iterator<Item = (&EntryKey, &Entry)> {
        self.directory.iter_entries().filter(|(_, entry)| self.is_listed(entry))
    }

    /// Returns a hash of the processes that may serve clients. Nodes with equal hashes await the same ones.
    pub fn hash_awaited_members(&self) -> u64 {
        let awaited = self.iter_listed_entries().filter(|(_, it)| !self.is_stopped(&it.member));
        awaited.fold(0, |hash, (key, _)| hash ^ mix_bits(mix_bits(key.id_prefix) ^ key.address_key))
    }

    /// Counts the listed node ids that have no live entry.
    pub fn count_down_members(&self) -> usize {
        let node_ids = self.iter_listed_entries().map(|(_, entry)| entry.member.identity.node_id);
        BTreeSet::from_iter(node_ids).len() - self.count_members()
    }

    /// Counts the other persistent node ids that are not in `answered_ids`, whether they are marked down or not.
    pub fn count_silent_nodes(&self, answered_ids: &BTreeSet<Hash>) -> usize {
        let node_ids = self.iter_persistent_entries().map(|member| member.identity.node_id);
        let silent =
            node_ids.filter(|id| *id != self.identity.node_id && !answered_ids.contains(id));
        silent.collect::<BTreeSet<_>>().len()
    }

    /// Returns a predicate for the stopped members that may restart behind a partition and serve: the stopped
    /// ones are a majority of the members that it remembers, or of the current ones if those are fewer.
    fn create_restart_predicate(&self) -> impl Fn(&Member) -> bool {
        let member_count = count_node_ids(self.iter_entries());
        let stopped_count = count_node_ids(self.iter_entries().filter(|it| self.is_stopped(it)));
        move |member| {
            let remembered_count = member.remembered_count.map_or(member_count, |it| it as usize);
            stopped_count * 2 > remembered_count.min(member_count)
        }
    }

    /// Lists the members that are not in `answered`, and the copies of the others that may still run.
    pub fn list_silent_members<'a>(
        &self,
        answered: impl Iterator<Item = &'a Identity>,
    ) -> Vec<SilentMember> {
        let (id_prefixes, keys): (BTreeSet<_>, BTreeSet<_>) =
            answered.map(EntryKey::new).map(|key| (key.id_prefix, key)).unzip();
        let silent = self.iter_listed_entries().filter(|(key, entry)| {
            let is_covered = entry.member.has_stopped && id_prefixes.contains(&key.id_prefix);
            !is_covered && !keys.contains(key)
        });
        let can_restart = self.create_restart_predicate();
        let convert_entry = |(_, Entry { member, state }): (_, &Entry)| SilentMember {
            identity: member.identity.clone(),
            is_live: *state == State::Live,
            is_superseded: *state == State::Superseded,
            has_stopped: self.is_stopped(member) && !can_restart(member),
        };
        silent.map(convert_entry).collect()
    }
}

/// Where to dial.
impl Membership {
    pub(super) fn get_dial_table(&self) -> &DialTable {
        self.directory.get_dial_table()
    }

    /// Returns the member that a dial to `address` most likely reaches.
    pub(super) fn find_dial_target(&self, address: &str) -> Option<&Member> {
        self.get_dial_table().get_member(hash_address(address))
    }

    pub(super) fn get_incarnation(&self, address: &str) -> Option<u64> {
        self.find_dial_target(address).map(|member| member.incarnation)
    }

    pub fn has_possible_replica_outside(&self, region: &str) -> bool {
        let mut regions = self.get_dial_table().get_regions().iter();
        regions.any(|(name, other)| **name != *region && other.count_persistent_members() > 0)
    }

    /// Omits the members that have stopped, whose member counts a sample cannot carry.
    pub(super) fn sample_members(&self, rng: &mut impl Rng) -> Vec<Arc<Member>> {
        let mut members = self.get_dial_table().sample_members(MEMBER_SAMPLE_SIZE, rng);
        members.retain(|member| !member.has_stopped);
        members
    }

    /// Returns a number that changes whenever [`Self::iter_members`] does.
    pub fn get_view_number(&self) -> u64 {
        self.view_number
    }

    /// Iterates over (address key, identity, whether live) of one member for each address, this node
    /// included. Whatever counts members needs [`Self::iter_entries`] instead.
    pub fn iter_members(&self) -> impl Iterator<Item = (u64, &Identity, bool)> {
        let targets = self.get_dial_table().iter_targets();
        targets.map(|(key, target)| (key, &target.member.identity, target.is_live))
    }

    /// Iterates over the live members that may share a merge. Each wire version has its own stripe messages.
    pub fn iter_cell_candidates(&self) -> impl Iterator<Item = &Identity> {
        let targets = self.get_dial_table().iter_targets().map(|(_, target)| target);
        targets
            .filter(|target| {
                target.is_live && target.member.wire_version == crate::PROTOCOL_VERSION
            })
            .map(|target| &target.member.identity)
    }
}
