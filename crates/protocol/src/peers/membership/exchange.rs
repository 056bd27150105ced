//! Spreads the directory: changes are flooded in batches, and repaired by comparing bucket hashes.

use std::sync::Arc;

use super::Membership;
use crate::{
    LinkId, Member, Message,
    context::Context,
    peers::{
        directory::get_bucket_index,
        links::Links,
        tuning::{
            MAX_FLOOD_LINKS, MAX_MEMBERS_PER_MESSAGE, MEMBER_FLUSH_INTERVAL, REPAIR_INTERVAL,
            REPEATED_REPAIR_INTERVAL,
        },
    },
};

fn clear_unencoded_fields(member: &Arc<Member>) -> Arc<Member> {
    match member.is_superseded || member.remembered_count.is_some() {
        true => Arc::new(Member {
            is_superseded: false,
            remembered_count: None,
            ..Member::clone(member)
        }),
        false => member.clone(),
    }
}

pub(super) fn send_members(
    context: &mut Context,
    links: &Links,
    link: LinkId,
    members: Vec<Arc<Member>>,
) {
    let (superseded, others): (Vec<_>, Vec<_>) =
        members.into_iter().partition(|member| member.is_superseded);
    for batch in superseded.chunks(MAX_MEMBERS_PER_MESSAGE) {
        links.send_message(
            context,
            link,
            Message::SupersededMembers(batch.iter().map(clear_unencoded_fields).collect()),
        );
    }
    let (stopped, others): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|it| it.remembered_count.is_some());
    for batch in stopped.chunks(MAX_MEMBERS_PER_MESSAGE) {
        let pairs =
            batch.iter().filter_map(|it| Some((clear_unencoded_fields(it), it.remembered_count?)));
        links.send_message(context, link, Message::StoppedMembers(pairs.collect()));
    }
    for batch in others.chunks(MAX_MEMBERS_PER_MESSAGE) {
        links.send_message(
            context,
            link,
            Message::Members(batch.iter().map(clear_unencoded_fields).collect()),
        );
    }
}

impl Membership {
    /// Iterates over all entries with their address keys, including removed and superseded ones.
    pub fn iter_replicated_members(&self) -> impl Iterator<Item = (u64, &Arc<Member>)> {
        self.directory.iter_entries().map(|(key, entry)| (key.address_key, &entry.member))
    }

    pub(in crate::peers) fn send_own_member(
        &self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
    ) {
        send_members(context, links, link, vec![self.get_own_member()]);
    }

    pub fn compute_root(&self) -> u64 {
        self.directory.get_bucket_hashes().iter().fold(0, |root, hash| root ^ hash)
    }

    /// Asks the peer of `link` for the differing members, if `peer_root` is not this node's.
    pub(in crate::peers) fn compare_roots(
        &mut self,
        context: &mut Context,
        links: &mut Links,
        link: LinkId,
        peer_root: u64,
    ) {
        let Some(state) = links.open.get_mut(&link) else { return };
        let (now, difference) = (context.now, peer_root ^ self.compute_root());
        let is_repeated = state.member_repair.0 == difference
            && now < state.member_repair.1 + REPEATED_REPAIR_INTERVAL;
        if difference != 0 && !is_repeated && now >= self.next_repair {
            state.member_repair = (difference, now);
            self.next_repair = now + REPAIR_INTERVAL;
            let hashes = self.directory.get_bucket_hashes();
            links.send_message(context, link, Message::MemberBuckets(hashes.to_vec()));
        }
    }

    pub fn handle_member_buckets(
        &self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
        peer_hashes: &[u64],
    ) {
        let hashes = self.directory.get_bucket_hashes();
        let is_different = |index: usize| peer_hashes.get(index) != Some(&hashes[index]);
        let members =
            self.iter_replicated_members().filter(|(key, _)| is_different(get_bucket_index(*key)));
        send_members(context, links, link, members.map(|it| it.1.clone()).collect());
    }

    pub(super) fn flush_member_updates(&mut self, context: &mut Context, links: &Links) {
        self.next_flush = context.now + MEMBER_FLUSH_INTERVAL;
        let updates = std::mem::take(&mut self.updates);
        // Dialed links come first, since they alone connect the fleet; then the oldest accepted.
        let mut link_ids = links.get_ids();
        link_ids.sort_by_key(|link| !links.open[link].is_dialer);
        for link in link_ids.into_iter().take(MAX_FLOOD_LINKS) {
            let unknown = updates.values().filter(|(_, sources)| !sources.contains(&link));
            send_members(context, links, link, unknown.map(|(member, _)| member.clone()).collect());
        }
    }
}
