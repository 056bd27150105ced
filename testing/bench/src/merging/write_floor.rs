//! The time that a write needs before its merge, from probes that use no code of the product.
//!
//! At 50 writes a minute the cores and the disk are idle when a write arrives, so each sample follows
//! a pause. The nodes share one disk, so each fsync runs beside those of the other two.

use std::{
    fmt,
    fs::File,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::FileExt,
    path::Path,
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;

use super::nodes::NODE_COUNT;
use crate::local::{
    Samples,
    rates::{ByteCosts, write_durably},
};

const SAMPLE_COUNT: usize = 21;
const PAUSE: Duration = Duration::from_millis(20);

/// Median seconds.
pub struct WriteFloor {
    /// One small message over loopback, until the receiver has woken.
    message: f64,
    /// Sending, decrypting and hashing the payload once.
    transfer: f64,
    /// Writing a new file, and fsyncing it and its directory.
    payload_sync: f64,
    /// Overwriting one block, and `fdatasync`.
    record_sync: f64,
}

fn measure_message_latency() -> Result<f64> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut client = TcpStream::connect(listener.local_addr()?)?;
    let (server, _) = listener.accept()?;
    thread::spawn(move || io::copy(&mut &server, &mut &server));
    let measure_round_trip = |_| {
        thread::sleep(PAUSE);
        let start = Instant::now();
        client.write_all(&[1]).and_then(|()| client.read_exact(&mut [0]))?;
        Ok(start.elapsed().as_secs_f64() / 2.0)
    };
    Ok((0..SAMPLE_COUNT).map(measure_round_trip).collect::<Result<Samples>>()?.get_median())
}

/// Runs `step` on one thread for each node, which passes it its own directory, a durable file of one
/// block, and the sample's index. A sample is the time of the slowest thread.
fn measure_on_each_node(
    parent_directory: &Path,
    step: impl Fn(&Path, &File, usize) -> io::Result<()> + Sync,
) -> Result<f64> {
    let barrier = Barrier::new(NODE_COUNT);
    let create_files = |_| {
        let directory = tempfile::tempdir_in(parent_directory)?;
        let mut file = File::create(directory.path().join("records"))?;
        file.write_all(&[0; 4096]).and_then(|()| file.sync_all()).map(|()| (directory, file))
    };
    let files = (0..NODE_COUNT).map(create_files).collect::<io::Result<Vec<_>>>()?;
    let mut slowest = [0.0; SAMPLE_COUNT];
    for (index, slowest) in slowest.iter_mut().enumerate() {
        thread::scope(|scope| {
            let spawn_node = |(directory, file): &(tempfile::TempDir, File)| {
                thread::sleep(PAUSE);
                barrier.wait();
                let start = Instant::now();
                step(directory.path(), file, index).map(|()| start.elapsed().as_secs_f64())
            };
            let threads: Vec<_> =
                files.iter().map(|files| scope.spawn(move || spawn_node(files))).collect();
            threads.into_iter().try_for_each(|thread| {
                *slowest = thread.join().expect("it does not panic")?.max(*slowest);
                io::Result::Ok(())
            })
        })?;
    }
    Ok(Samples::from_iter(slowest).get_median())
}

impl WriteFloor {
    pub fn measure(directory: &Path, payload: &[u8]) -> Result<Self> {
        let costs = ByteCosts::measure(directory)?;
        Ok(Self {
            message: measure_message_latency()?,
            transfer: (costs.tcp + costs.cipher + costs.hash) * payload.len() as f64 / 1e9,
            payload_sync: measure_on_each_node(directory, |directory, _, index| {
                write_durably(&File::create_new(directory.join(index.to_string()))?, payload)?;
                File::open(directory)?.sync_all()
            })?,
            record_sync: measure_on_each_node(directory, |_, file, _| {
                file.write_all_at(&[1; 200], 0).and_then(|()| file.sync_data())
            })?,
        })
    }

    /// A refused write must change nothing, so the replicas answer before the record spreads. The
    /// messages are the request, that round trip, the record and the event. The replicas' disks
    /// overlap a payload's transfer.
    pub fn get_seconds(&self, is_push: bool) -> f64 {
        let payload_seconds = if is_push { self.payload_sync.max(self.transfer) } else { 0.0 };
        5.0 * self.message + payload_seconds + self.record_sync
    }
}

impl fmt::Display for WriteFloor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [message, transfer, payload_sync, record_sync] =
            [self.message, self.transfer, self.payload_sync, self.record_sync]
                .map(|time| time * 1e3);
        write!(
            formatter,
            "ms: message {message:.3}, transfer {transfer:.2}, payload fsync {payload_sync:.2}, \
             record fsync {record_sync:.2}"
        )
    }
}
