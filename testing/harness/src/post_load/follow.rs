//! Times `mergemesh pull` into the output of the previous version, and counts its bytes.

use std::{
    fs::File,
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::{
    io::copy_bidirectional_with_sizes,
    net::{TcpListener, TcpStream},
};
use tokio_util::io::InspectReader;

use super::{PUSH_COUNT, Target, time_command, time_synced_write};
use crate::{
    clock::{Micros, get_time},
    deltas::DeltaKey,
    fleet::ServedVersion,
    record::{Download, Record},
};

const PROXY_BUFFER_SIZE: usize = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowMeasurement {
    /// The push that made the version, or `None` for the first pull, into an empty output.
    pub delta: Option<DeltaKey>,
    pub duration: Micros,
    /// All bytes that the node sent to the command.
    pub received_size: u64,
    pub model_size: u64,
    /// The time to write and fsync `model_size` bytes beside the output.
    pub write_duration: Micros,
}

/// Forwards the connections of `listener` to `address`, and adds the bytes that come back to
/// `byte_count`. The count does not depend on what the command says that it transferred.
async fn run_proxy(listener: &TcpListener, address: &str, byte_count: &AtomicU64) {
    let forward = async |mut client: TcpStream| {
        let server = TcpStream::connect(address).await?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let mut server = InspectReader::new(server, |bytes| {
            byte_count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        });
        copy_bidirectional_with_sizes(
            &mut client,
            &mut server,
            PROXY_BUFFER_SIZE,
            PROXY_BUFFER_SIZE,
        )
        .await
    };
    let accept = |()| async { Some((listener.accept().await.ok()?.0, ())) };
    // The command reports the failure of its own connection.
    stream::unfold((), accept)
        .for_each_concurrent(None, |c| async { drop(forward(c).await) })
        .await;
}

impl Target<'_> {
    pub(super) async fn measure_pulls(&self, parent_directory: &Path) -> Result<()> {
        let directory = TempDir::with_prefix_in("mergemesh-pull-", parent_directory)?;
        self.measure_pull(directory.path(), None, self.wait_for_version().await?).await?;
        for index in 0..PUSH_COUNT {
            let (delta, version) = self.publish_push(index).await?;
            self.measure_pull(directory.path(), Some(delta), version).await?;
        }
        Ok(())
    }

    /// Records the output as a download of `version`, so that the checker verifies its hash.
    async fn measure_pull(
        &self,
        directory: &Path,
        delta: Option<DeltaKey>,
        version: ServedVersion,
    ) -> Result<()> {
        let (node, output) = (self.entry_node, directory.join("output"));
        let address = self.client.fleet.nodes[node].url.strip_prefix("http://");
        let address = address.context("the measurement `follow` needs nodes with http URLs")?;
        let (listener, byte_count) = (TcpListener::bind("127.0.0.1:0").await?, AtomicU64::new(0));
        let proxy_url = format!("http://{}", listener.local_addr()?);
        let mut command = self.client.build_pool_command("pull", &proxy_url, None);
        let start = get_time();
        let duration = tokio::select! {
            duration = time_command(command.arg("--output").arg(&output)) => duration?,
            () = run_proxy(&listener, address, &byte_count) => bail!("the proxy accepts no connection"),
        };

        let mut hasher = blake3::Hasher::new();
        let model_size =
            hasher.update_reader(File::open(output.join("model.safetensors"))?)?.count();
        let download = Download {
            node,
            duration,
            set_digest: version.set_digest,
            announced_hash: version.model_hash,
            computed_hash: hasher.finalize().into(),
        };
        self.client.recorder.append_at(start, Record::Download(download));
        let measurement = FollowMeasurement {
            delta,
            duration,
            received_size: byte_count.into_inner(),
            model_size,
            write_duration: time_synced_write(directory, model_size).await?,
        };
        self.client.recorder.append_at(start, Record::Follow(measurement));
        Ok(())
    }
}
