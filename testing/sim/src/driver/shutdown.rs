//! What a node does after SIGTERM: the handover, the announcement and the last save of its members.

use std::time::Duration;

use mergemesh_protocol::{Core, Effect, Event};

use super::Crash;
use crate::world::World;

/// These three are the timeouts of the crate `node`.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(26);
const SIGNAL_SKEW: Duration = Duration::from_millis(300);
const PEER_ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl World {
    /// The node starts again `downtime` after its exit.
    pub fn terminate_process(&mut self, node: usize, downtime: Duration) {
        self.schedule_work(node, Duration::ZERO, move |world| {
            if world.faults.has_ended
                || world.get_process(node).is_some_and(|process| process.core.is_stopping())
            {
                return;
            }
            world.observe_disturbance();
            world.observe_impairment(node);
            world.deliver_event(node, Event::HandoverStarted);
            let is_finished =
                |core: &Core, elapsed| core.is_handover_finished() || elapsed >= HANDOVER_TIMEOUT;
            world.poll_shutdown_step(node, world.now, is_finished, move |world| {
                world.announce_shutdown(node, downtime)
            });
        });
    }

    fn announce_shutdown(&mut self, node: usize, downtime: Duration) {
        self.deliver_event(node, Event::ShutdownStarted);
        let is_finished = |core: &Core, elapsed| {
            (!core.has_running_peer() || elapsed >= SIGNAL_SKEW)
                && (!core.has_stopping_peer() || elapsed >= PEER_ANNOUNCEMENT_TIMEOUT)
        };
        self.poll_shutdown_step(node, self.now, is_finished, move |world| {
            world.finish_shutdown(node, downtime)
        });
    }

    /// The process handles no later event, and exits once its members are saved.
    fn finish_shutdown(&mut self, node: usize, downtime: Duration) {
        let Some(start_time) = self.get_process(node).map(|it| it.start_time) else { return };
        self.write_trace(Some(node), format_args!("<- ShutdownFinished"));
        let (now, host) = (self.read_clocks(node, start_time), &mut self.hosts[node]);
        let Some(process) = &mut host.process else { return };
        process.core.handle_event(now, Event::ShutdownFinished);
        while let Some(effect) = process.core.poll_effect() {
            if let Effect::SaveMembers(members) = effect {
                host.disk.members = members.into();
            }
        }
        self.report.shutdown_count += 1;
        self.crash_process(node, Crash { is_power_loss: false, downtime });
    }

    /// Runs `next_step` once `is_finished` holds for the time since `start_time`. A crash cancels it.
    fn poll_shutdown_step(
        &mut self,
        node: usize,
        start_time: Duration,
        is_finished: fn(&Core, Duration) -> bool,
        next_step: impl FnOnce(&mut Self) + 'static,
    ) {
        self.schedule_work(node, POLL_INTERVAL, move |world| {
            // A stopping node is no replica, so it is an outage until its exit.
            world.observe_disturbance();
            world.observe_impairment(node);
            let elapsed = world.now - start_time;
            if world.get_process(node).is_some_and(|process| is_finished(&process.core, elapsed)) {
                next_step(world);
            } else {
                world.poll_shutdown_step(node, start_time, is_finished, next_step);
            }
        });
    }
}
