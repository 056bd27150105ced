//! What every component gets with each input: the time, randomness, and the queue of its effects.

use std::{collections::VecDeque, time::Duration};

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::{Counters, Effect, LinkId, Message, blobs::ConfirmedFiles, wire::PreviousWireLinks};

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Time since the start of the process. It drives every timeout.
    pub elapsed: Duration,
    /// The wall clock, which may be wrong. It only timestamps records and members.
    pub unix_ms: u64,
}

pub(crate) struct Context {
    /// [`Now::elapsed`], which never decreases.
    pub now: Duration,
    pub unix_ms: u64,
    pub rng: Xoshiro256PlusPlus,
    pub counters: Counters,
    pub confirmed_files: ConfirmedFiles,
    pub previous_wire_links: PreviousWireLinks,
    /// Whether this node or a peer knows that the fleet has run the previous release.
    pub has_seen_previous_release: bool,
    effects: VecDeque<Effect>,
    /// Messages between this node's own coordinator and replica.
    local_messages: VecDeque<Message>,
    retained_links: Vec<LinkId>,
}

impl Context {
    pub fn new(random_seed: u64, now: Now) -> Self {
        Self {
            now: now.elapsed,
            unix_ms: now.unix_ms,
            rng: Xoshiro256PlusPlus::seed_from_u64(random_seed),
            counters: Counters::default(),
            confirmed_files: ConfirmedFiles::default(),
            previous_wire_links: PreviousWireLinks::default(),
            has_seen_previous_release: false,
            effects: VecDeque::new(),
            local_messages: VecDeque::new(),
            retained_links: Vec::new(),
        }
    }

    pub fn get_time(&self) -> Now {
        Now { elapsed: self.now, unix_ms: self.unix_ms }
    }

    pub fn set_time(&mut self, now: Now) {
        self.now = now.elapsed.max(self.now);
        self.unix_ms = now.unix_ms;
    }

    /// Drops a message that the link's peer cannot decode.
    pub fn emit_effect(&mut self, effect: Effect) {
        if let Effect::Send { link, message } = &effect
            && !self.previous_wire_links.allows_message(*link, message)
        {
            return;
        }
        self.effects.push_back(effect);
    }

    pub fn emit_effects(&mut self, effects: impl IntoIterator<Item = Effect>) {
        effects.into_iter().for_each(|effect| self.emit_effect(effect));
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    pub fn send_to_self(&mut self, message: Message) {
        self.local_messages.push_back(message);
    }

    pub fn poll_local_message(&mut self) -> Option<Message> {
        self.local_messages.pop_front()
    }

    /// Asks that `link` stays open for a while, also if the overlay does not need it.
    pub fn retain_link(&mut self, link: LinkId) {
        self.retained_links.push(link);
    }

    pub fn poll_retained_link(&mut self) -> Option<LinkId> {
        self.retained_links.pop()
    }
}
