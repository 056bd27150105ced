//! Stops a node, after its peers have copied what too few of them have.

use std::time::Duration;

use mergemesh_protocol::Event;
use tokio::time::Instant;

use crate::{Node, driver::StateCondition, events::EventSink};

/// With the announcement that follows, it is below `TimeoutStopSec` of the systemd unit.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(26);
/// The largest difference between the signals of nodes that count as stopped together.
const SIGNAL_SKEW: Duration = Duration::from_millis(300);
/// How long a peer that is known to be stopping may take to announce its shutdown.
const PEER_ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);

impl Node {
    /// Returns once `drain`, which ends the clients' requests, has finished and the peers have this
    /// node's data, or at a timeout. The node is not ready from now on, and no replica of others' writes.
    pub async fn hand_over_data(&self, drain: impl Future<Output = ()>) {
        let deadline = Instant::now() + HANDOVER_TIMEOUT;
        self.0.driver.send_event(Event::HandoverStarted);
        drain.await;
        let handover = self.0.driver.wait_with_deadline(StateCondition::HandoverFinished, deadline);
        tokio::join!(handover, self.hand_over_history());
    }

    /// Closes all links and event streams. Acknowledged writes are durable already.
    pub async fn shutdown(&self) {
        tokio::join!(self.announce_shutdown(), self.receive_announcements());
        self.0.driver.send_event(Event::ShutdownFinished);
        self.0.driver.shut_down().await;
    }

    /// Waits for the announcements of the peers that stop at the same time, which no other node may save.
    async fn receive_announcements(&self) {
        let (driver, start) = (&self.0.driver, Instant::now());
        driver.wait_with_deadline(StateCondition::NoPeerRunning, start + SIGNAL_SKEW).await;
        let deadline = start + PEER_ANNOUNCEMENT_TIMEOUT;
        driver.wait_with_deadline(StateCondition::NoPeerStopping, deadline).await;
    }
}
