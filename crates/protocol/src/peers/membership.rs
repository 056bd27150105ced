//! The directory of nodes: one last-writer-wins entry per advertised address.
//!
//! A node that fails two dials is marked down, and refutes that with a higher incarnation, as in
//! SWIM. Changes are flooded in batches, and repaired by comparing bucket hashes. A node that is
//! shutting down marks itself as stopped, which tells a wait for the fleet that it serves nothing.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_types::Hash;
use rand::Rng;

use super::{
    directory::{Directory, KeyMap},
    links::Links,
    tuning::{
        DOWN_MEMBER_RETENTION_MS, MAX_FLOOD_LINKS, MAX_INCARNATION_STEP, MAX_MARK_SKEW_MS,
        MAX_MEMBERS_PER_MESSAGE, MEMBER_FLUSH_INTERVAL, MEMBER_SAMPLE_SIZE, MEMBER_SAVE_INTERVAL,
        REFUTATION_INTERVAL, REPAIR_INTERVAL, REPEATED_REPAIR_INTERVAL, SUSPICION_TIMEOUT,
    },
};
use crate::{Effect, Identity, LinkId, Member, Message, Now, context::Context, wire::hash_address};

impl Member {
    fn is_expired(&self, unix_ms: u64) -> bool {
        self.down_at_ms.is_some_and(|time| unix_ms.saturating_sub(time) > DOWN_MEMBER_RETENTION_MS)
    }
}

pub(crate) struct Membership {
    pub(super) identity: Identity,
    pub(super) own_key: u64,
    pub(super) directory: Directory,
    /// Members that are marked down but still within [`SUSPICION_TIMEOUT`], with its end.
    suspects: BTreeMap<u64, Duration>,
    /// Changes to flood, with the links that each has arrived on.
    updates: KeyMap<(Arc<Member>, Vec<LinkId>)>,
    refuted_incarnation: Option<u64>,
    /// Until the first tick, the member that the disk listed at this node's address. It may be another node.
    pub previous_member_at_address: Option<Arc<Member>>,
    /// Grows whenever the set of live members changes.
    pub(super) view_number: u64,
    saved_view_number: u64,
    may_expire_members: bool,
    next_flush: Duration,
    next_refutation: Duration,
    next_repair: Duration,
    next_save: Duration,
    next_expiry: Duration,
}

impl Membership {
    pub(super) fn new(identity: &Identity, restored: Vec<Arc<Member>>, now: Now) -> Self {
        let mut membership = Self {
            identity: identity.clone(),
            own_key: hash_address(&identity.address),
            directory: Directory::default(),
            suspects: BTreeMap::new(),
            updates: KeyMap::default(),
            refuted_incarnation: None,
            previous_member_at_address: None,
            view_number: 1,
            saved_view_number: 1,
            may_expire_members: false,
            next_flush: now.elapsed,
            next_refutation: now.elapsed,
            next_repair: now.elapsed,
            next_save: now.elapsed,
            next_expiry: now.elapsed,
        };
        // The clock usually exceeds every earlier incarnation; otherwise refutation corrects it.
        let own = Member::new(identity.clone(), now.unix_ms);
        for mut member in restored {
            let key = hash_address(&member.identity.address);
            // It may have started again since the save. Its peers repeat an announcement that holds.
            if member.has_stopped && member.identity.node_id != identity.node_id {
                Arc::make_mut(&mut member).has_stopped = false;
            }
            let is_live = member.down_at_ms.is_none();
            membership.directory.insert_member(key, member, is_live);
        }
        let previous = membership.directory.get_entry(membership.own_key);
        membership.previous_member_at_address = previous.map(|entry| entry.member.clone());
        membership.directory.insert_member(membership.own_key, Arc::new(own), true);
        membership
    }

    pub(super) fn merge_member(&mut self, mut member: Arc<Member>, source: LinkId, now: Now) {
        let key = hash_address(&member.identity.address);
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
        if key == self.own_key {
            self.refuted_incarnation = self.refuted_incarnation.max(Some(member.incarnation));
            return;
        }
        // Clocks may differ by more than the retention, so this node's own clock times a new mark.
        let is_skewed = |time: u64| time.abs_diff(now.unix_ms) > MAX_MARK_SKEW_MS;
        if current.is_some() && member.down_at_ms.is_some_and(is_skewed) {
            Arc::make_mut(&mut member).down_at_ms = Some(now.unix_ms);
        } else if self.may_expire_members && member.is_expired(now.unix_ms) {
            return;
        }
        let was_live = current.is_some_and(|current| current.is_live);
        let is_same_node =
            current.is_some_and(|current| current.member.identity == member.identity);
        let is_live = was_live || member.down_at_ms.is_none();
        if member.down_at_ms.is_none() {
            self.suspects.remove(&key);
        } else if was_live {
            self.suspects.entry(key).or_insert(now.elapsed + SUSPICION_TIMEOUT);
        }
        let has_stopped = current.is_some_and(|current| current.member.has_stopped);
        if has_stopped != member.has_stopped {
            self.saved_view_number = 0;
        }
        self.view_number += u64::from(!is_same_node || was_live != is_live);
        let node_id = member.identity.node_id;
        let displaced =
            current.map(|it| it.member.clone()).filter(|it| it.identity.node_id != node_id);
        self.directory.insert_member(key, member.clone(), is_live);
        self.updates.insert(key, (member.clone(), vec![source]));
        let Some(displaced) = displaced else { return };
        let is_new_process = member.incarnation - displaced.incarnation > MAX_INCARNATION_STEP;
        // A process that has already ended may have replaced the member for good, and moved on later.
        if !is_new_process || member.down_at_ms.is_none() {
            self.keep_displaced_member(&displaced, &member, is_new_process, now);
        }
    }

    /// Lists a member whose address `moved` has taken at an address that `moved` has left. It may return
    /// with later writes, so a cold start must still count it.
    ///
    /// After a crash, that address is not marked down yet. A clone that still runs there refutes the entry.
    /// Without `is_new_process` only a marked address qualifies, or two clones would do that forever.
    fn keep_displaced_member(
        &mut self,
        displaced: &Member,
        moved: &Member,
        is_new_process: bool,
        now: Now,
    ) {
        let iter_entries_of = |node_id: Hash| {
            let members = self.directory.iter_entries().map(|(_, entry)| &entry.member);
            members.filter(move |it| it.identity.node_id == node_id)
        };
        let (node_id, moved_id) = (displaced.identity.node_id, moved.identity.node_id);
        if iter_entries_of(node_id).next().is_some() || iter_entries_of(moved_id).count() < 2 {
            return;
        }
        let is_vacated = |it: &&Arc<Member>| {
            let is_running = [moved, &self.get_own_member()]
                .iter()
                .any(|running| running.identity.address == it.identity.address);
            it.down_at_ms.is_some() || is_new_process && !is_running
        };
        let vacated = (iter_entries_of(moved_id).filter(is_vacated))
            .min_by_key(|it| (it.down_at_ms.is_none(), it.incarnation, &it.identity.address));
        if let Some(vacated) = vacated {
            let member = Member {
                identity: Identity { node_id, ..vacated.identity.clone() },
                incarnation: vacated.incarnation.saturating_add(1),
                down_at_ms: displaced.down_at_ms.or(Some(now.unix_ms)),
                // A stopped member is not awaited, and a clone may still run at that address.
                has_stopped: displaced.has_stopped && vacated.has_stopped,
                ..displaced.clone()
            };
            self.merge_member(Arc::new(member), LinkId::LOCAL, now);
        }
    }

    pub(super) fn mark_down(&mut self, address: &str, now: Now) {
        if let Some(entry) = self.directory.get_entry(hash_address(address)) {
            let member = Member { down_at_ms: Some(now.unix_ms), ..Member::clone(&entry.member) };
            self.merge_member(Arc::new(member), LinkId::LOCAL, now);
        }
    }

    /// Tells every linked peer that this process serves nothing from now on.
    pub(super) fn announce_shutdown(&mut self, context: &mut Context, links: &Links) {
        let own = self.get_own_member();
        let own = Arc::new(Member {
            incarnation: own.incarnation.max(self.refuted_incarnation.take().unwrap_or(0)),
            down_at_ms: Some(context.unix_ms),
            has_stopped: true,
            ..Member::clone(&own)
        });
        self.directory.insert_member(self.own_key, own.clone(), true);
        links.broadcast_message(context, LinkId::LOCAL, &Message::Members(vec![own]));
        // If its peers stop too, this node spreads the announcement after a start at another address.
        if self.may_expire_members {
            self.save_members(context);
        }
    }

    fn expire_suspects(&mut self, now: Duration) {
        for (key, _) in self.suspects.extract_if(.., |_, end| *end <= now) {
            if let Some(entry) = self.directory.get_entry(key) {
                self.directory.insert_member(key, entry.member.clone(), false);
                self.view_number += 1;
            }
        }
    }

    pub(super) fn get_incarnation(&self, address: &str) -> Option<u64> {
        self.directory.get_entry(hash_address(address)).map(|entry| entry.member.incarnation)
    }

    pub fn has_live_member_outside(&self, region: &str) -> bool {
        let mut regions = self.directory.get_regions().iter();
        regions.any(|(name, other)| **name != *region && !other.live_keys.is_empty())
    }

    pub(super) fn get_own_member(&self) -> Arc<Member> {
        self.directory
            .get_entry(self.own_key)
            .expect("the own entry is never removed")
            .member
            .clone()
    }

    pub(super) fn sample_members(&self, rng: &mut impl Rng) -> Vec<Arc<Member>> {
        self.directory.sample_members(MEMBER_SAMPLE_SIZE, rng)
    }

    pub fn get_root(&self) -> u64 {
        self.directory.get_bucket_hashes().iter().fold(0, |root, hash| root ^ hash)
    }

    pub fn has_updates(&self) -> bool {
        !self.updates.is_empty() || self.refuted_incarnation.is_some()
    }

    /// Asks the peer of `link` for the differing members, if `peer_root` is not this node's.
    pub(super) fn compare_roots(
        &mut self,
        context: &mut Context,
        links: &mut Links,
        link: LinkId,
        peer_root: u64,
    ) {
        let Some(state) = links.open.get_mut(&link) else { return };
        let (now, difference) = (context.now, peer_root ^ self.get_root());
        // A difference persists while two clocks disagree on whether a member has expired.
        let is_repeated = state.member_repair.0 == difference
            && now < state.member_repair.1 + REPEATED_REPAIR_INTERVAL;
        if difference != 0 && !is_repeated && now >= self.next_repair {
            state.member_repair = (difference, now);
            self.next_repair = now + REPAIR_INTERVAL;
            links.send_message(
                context,
                link,
                Message::MemberBuckets(self.directory.get_bucket_hashes().to_vec()),
            );
        }
    }

    pub fn handle_member_buckets(
        &self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
        peer_hashes: &[u64],
    ) {
        self.send_members(context, links, link, self.directory.list_differing_members(peer_hashes));
    }

    fn send_members(
        &self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
        members: Vec<Arc<Member>>,
    ) {
        for batch in members.chunks(MAX_MEMBERS_PER_MESSAGE) {
            links.send_message(context, link, Message::Members(batch.to_vec()));
        }
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context, links: &Links) {
        let now = context.now;
        if let Some(displaced) = self.previous_member_at_address.take() {
            let own = self.get_own_member();
            self.keep_displaced_member(&displaced, &own, true, context.get_time());
        }
        self.expire_suspects(now);
        if now >= self.next_refutation
            && let Some(refuted) = self.refuted_incarnation.take()
        {
            self.next_refutation = now + REFUTATION_INTERVAL;
            let own = self.get_own_member();
            let own = Member { incarnation: refuted.saturating_add(1), ..Member::clone(&own) };
            let own = Arc::new(own);
            self.directory.insert_member(self.own_key, own.clone(), true);
            self.updates.insert(self.own_key, (own, Vec::new()));
        }
        if now >= self.next_flush && !self.updates.is_empty() {
            self.flush_member_updates(context, links);
        }
        if now >= self.next_expiry {
            self.next_expiry = now + MEMBER_SAVE_INTERVAL;
            self.remove_expired_members(context.unix_ms);
        }
        // A member that was saved before the catch-up would count as remembered after a restart.
        if self.may_expire_members
            && now >= self.next_save
            && self.saved_view_number != self.view_number
        {
            self.save_members(context);
        }
    }

    fn flush_member_updates(&mut self, context: &mut Context, links: &Links) {
        self.next_flush = context.now + MEMBER_FLUSH_INTERVAL;
        let updates = std::mem::take(&mut self.updates);
        // Dialed links come first, since they alone connect the fleet; then the oldest accepted.
        let mut link_ids = links.get_ids();
        link_ids.sort_by_key(|link| !links.open[link].is_dialer);
        for link in link_ids.into_iter().take(MAX_FLOOD_LINKS) {
            let unknown = updates.values().filter(|(_, sources)| !sources.contains(&link));
            self.send_members(
                context,
                links,
                link,
                unknown.map(|(member, _)| member.clone()).collect(),
            );
        }
    }

    pub(super) fn start_expiring_members(&mut self) {
        (self.may_expire_members, self.saved_view_number) = (true, 0);
        self.next_expiry = Duration::ZERO;
    }

    fn remove_expired_members(&mut self, unix_ms: u64) {
        let expired = self.directory.iter_entries().filter(|(key, entry)| {
            self.may_expire_members && *key != self.own_key && entry.member.is_expired(unix_ms)
        });
        for key in Vec::from_iter(expired.map(|(key, _)| key)) {
            self.directory.remove_member(key);
            self.saved_view_number = 0;
        }
    }

    fn save_members(&mut self, context: &mut Context) {
        self.next_save = context.now + MEMBER_SAVE_INTERVAL;
        self.saved_view_number = self.view_number;
        let members = self.directory.iter_entries().map(|(_, entry)| entry.member.clone());
        context.emit_effect(Effect::SaveMembers(members.collect()));
    }

    /// Returns the number of distinct node ids that are not known to be down, this node included.
    pub fn count_members(&self) -> usize {
        let live = self.iter_members().filter(|(_, _, is_live)| *is_live);
        live.map(|(_, identity, _)| identity.node_id).collect::<BTreeSet<_>>().len()
    }

    /// Counts the other node ids that are not in `answered_ids`, whether they are marked down or not.
    pub fn count_silent_nodes(&self, answered_ids: &BTreeSet<Hash>) -> usize {
        let node_ids = self.iter_members().map(|(_, identity, _)| identity.node_id);
        let silent =
            node_ids.filter(|id| *id != self.identity.node_id && !answered_ids.contains(id));
        silent.collect::<BTreeSet<_>>().len()
    }

    /// Returns whether the last known process at `address` has announced its shutdown.
    pub fn has_member_stopped(&self, address: &str) -> bool {
        let entry = self.directory.get_entry(hash_address(address));
        entry.is_some_and(|entry| entry.member.has_stopped)
    }

    /// Iterates over the latest entry of every member, this node included.
    pub fn iter_entries(&self) -> impl Iterator<Item = &Member> {
        self.directory.iter_entries().map(|(_, entry)| &*entry.member)
    }

    /// Iterates over (key, identity, whether live), this node included.
    pub fn iter_members(&self) -> impl Iterator<Item = (u64, &Identity, bool)> {
        self.directory
            .iter_entries()
            .map(|(key, entry)| (key, &entry.member.identity, entry.is_live))
    }
}
