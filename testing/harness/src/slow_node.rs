//! Reduces one node's link or processor to a twentieth during the load.

use std::{thread, time::Duration};

use anyhow::{Context, Result};
use clap::ValueEnum;
use rustix::{
    io::Errno,
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};
use tokio_util::sync::CancellationToken;

use crate::{
    cluster::LocalCluster,
    faults::{Degradation, FaultKind},
    record::Record,
};

const SLOWDOWN_FACTOR: u32 = 20;
/// The period of a processor quota, as in a container.
const CPU_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum SlowResource {
    Link,
    Cpu,
}

impl LocalCluster {
    /// Slows `resource` of `node` until `load` ends, and records that as a fault.
    pub async fn slow_node_during(
        &self,
        node: usize,
        resource: SlowResource,
        load: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.recorder.append(Record::SlowNode(node));
        let fault = self.recorder.start_fault(FaultKind::Degraded(node, Degradation::Network));
        match resource {
            SlowResource::Link => {
                let link = self.hosts.network.as_ref().zip(self.options.link_rate);
                let (network, rate) = link.context("--slow-node link needs --link-rate")?;
                network.set_link_rate(node, rate / u64::from(SLOWDOWN_FACTOR))?;
                load.await?;
                network.set_link_rate(node, rate)?;
            }
            SlowResource::Cpu => {
                self.throttle_node_during(node, 1.0 - 1.0 / SLOWDOWN_FACTOR as f32, load).await?;
            }
        }
        self.recorder.end_fault(fault);
        Ok(())
    }

    /// Stops `node` for `stolen_share` of each [`CPU_PERIOD`] until `load` ends.
    pub(crate) async fn throttle_node_during(
        &self,
        node: usize,
        stolen_share: f32,
        load: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let pid = self.get_pid(node).and_then(|pid| Pid::from_raw(pid as i32));
        let pid = pid.with_context(|| format!("node {node} is not running"))?;
        let stop = CancellationToken::new();
        let stop_guard = stop.clone().drop_guard();
        let throttle =
            tokio::task::spawn_blocking(move || throttle_process(pid, stolen_share, &stop));
        load.await?;
        drop(stop_guard);
        match throttle.await? {
            // The node was killed meanwhile, or the check `no-crash` reports its exit.
            Err(Errno::SRCH) => Ok(()),
            result => result.with_context(|| format!("cannot throttle node {node}")),
        }
    }
}

fn throttle_process(pid: Pid, stolen_share: f32, stop: &CancellationToken) -> Result<(), Errno> {
    let process = pidfd_open(pid, PidfdFlags::empty())?;
    while !stop.is_cancelled() {
        for (signal, share) in [(Signal::STOP, stolen_share), (Signal::CONT, 1.0 - stolen_share)] {
            pidfd_send_signal(&process, signal)?;
            thread::sleep(CPU_PERIOD.mul_f32(share));
        }
    }
    Ok(())
}
