//! Times `mergemesh promote` of the served version, and counts the bytes that nodes fetch for it.

use std::{path::Path, time::Duration};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use mergemesh_types::Hash;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Target, time_command, time_synced_write};
use crate::{
    clock::{Micros, get_time},
    fleet::{hash_download, send_request},
    record::Record,
    run::SETUP_TIMEOUT,
};

const CHANNEL_NAME: &str = "measured";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PromotionMeasurement {
    pub command_duration: Micros,
    /// Until the last node has answered that it serves the channel, which includes a round trip.
    pub fleet_duration: Micros,
    /// The payload bytes that all nodes together received meanwhile.
    pub received_size: u64,
    pub model_size: u64,
    /// The time to write and fsync `model_size` bytes on the client's machine.
    pub write_duration: Micros,
}

impl Target<'_> {
    async fn sum_received_sizes(&self) -> Result<u64> {
        let statuses = self.nodes.iter().map(|&node| self.client.fleet.get_status(node));
        Ok(try_join_all(statuses).await?.iter().map(|status| status.bytes_received.payload).sum())
    }

    async fn wait_for_channel(&self, node: usize, model_hash: Hash) -> Result<()> {
        loop {
            let channels = self.client.fleet.list_channels(node).await?;
            let channel = channels.iter().find(|channel| channel.name == CHANNEL_NAME);
            if channel.is_some_and(|c| c.state == "live" && c.model_hash == model_hash) {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) async fn measure_promotion(&self, directory: &Path) -> Result<()> {
        let (fleet, version) = (&self.client.fleet, self.wait_for_version().await?);
        let url = &fleet.nodes[self.entry_node].url;
        let mut command = self.client.build_pool_command("promote", url, None);
        let previous_size = self.sum_received_sizes().await?;
        let start = get_time();
        let wait_for_fleet = async {
            let waits = self.nodes.iter().map(|&n| self.wait_for_channel(n, version.model_hash));
            timeout(SETUP_TIMEOUT, try_join_all(waits)).await??;
            Ok(get_time() - start)
        };
        let (command_duration, fleet_duration) =
            tokio::try_join!(time_command(command.arg(CHANNEL_NAME)), wait_for_fleet)?;

        // The checker verifies the hash. Any fetch that is still running ends during the download.
        let path = fleet.format_pool_path(&format!("/model?version={CHANNEL_NAME}"));
        let (node, download_start) = (self.entry_node, get_time());
        let response = send_request(fleet.build_request(Method::GET, node, &path, None)).await?;
        let download = hash_download(node, download_start, response).await?;
        ensure!(download.set_digest == version.set_digest, "the channel serves {download:?}");
        self.client.recorder.append_at(download_start, Record::Download(download));
        let model_size = fleet.get_model_size(node).await?;
        let measurement = PromotionMeasurement {
            command_duration,
            fleet_duration,
            received_size: self.sum_received_sizes().await?.saturating_sub(previous_size),
            model_size,
            write_duration: time_synced_write(directory, model_size).await?,
        };
        self.client.recorder.append_at(start, Record::Promotion(measurement));
        Ok(())
    }
}
