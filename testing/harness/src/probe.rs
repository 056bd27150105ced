//! Measures links, clock offsets and machine rates without the product. The floor uses only these.

use std::{
    hint::black_box,
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::clock::{Micros, get_time};

/// Request: answer with the time.
const ECHO: u8 = b'e';
/// Request: discard bytes until the end of the stream, then close the connection.
const SINK: u8 = b's';

const ECHO_COUNT: usize = 16;
const BLOCK_SIZE: usize = 256 * 1024;
const IO_TIMEOUT: Duration = Duration::from_secs(30);
/// A server that dropped a connection from its accept queue never sends its greeting, and the client
/// gets no error. So the client connects again after this long.
const GREETING_TIMEOUT: Duration = Duration::from_secs(4);
const CONNECTION_ATTEMPT_LIMIT: usize = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkMeasurement {
    pub server_machine: String,
    /// The regions of the client and the server.
    pub regions: [String; 2],
    /// The shortest of the echo round trips.
    pub round_trip: Micros,
    /// The server's clock minus the client's, from the shortest round trip.
    pub clock_offset: Micros,
    /// From the client to the server.
    pub bytes_per_second: Option<f64>,
}

/// Rates in bytes per second with all cores of a machine in use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MachineRates {
    pub core_count: usize,
    pub memory_read: f64,
    pub hash: f64,
    pub page_cache_write: f64,
    pub synced_write: f64,
    pub fsync_seconds: f64,
}

/// Where a probe's client or server runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Location {
    pub machine: String,
    pub region: String,
}

pub fn count_cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Binds a listener whose accept queue holds a connection from every machine of a large region.
pub fn bind_probe_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    rustix::net::listen(&listener, 4096)?;
    Ok(listener)
}

/// Serves up to `connection_limit` probe connections.
pub fn serve_probes(listener: &TcpListener, location: &Location, connection_limit: usize) {
    thread::scope(|scope| {
        for stream in listener.incoming().take(connection_limit).flatten() {
            // A client reports the failure of its own connection.
            scope.spawn(|| serve_connection(stream, location));
        }
    });
}

fn serve_connection(mut stream: TcpStream, location: &Location) -> io::Result<()> {
    configure_stream(&stream)?;
    stream.write_all(format!("{}\n", serde_json::to_string(location)?).as_bytes())?;
    let mut request = [0];
    while stream.read(&mut request)? == 1 && request == [ECHO] {
        stream.write_all(&get_time().to_le_bytes())?;
    }
    let mut block = vec![0; BLOCK_SIZE];
    while request == [SINK] && stream.read(&mut block)? > 0 {}
    Ok(())
}

fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(IO_TIMEOUT))?;
    stream.set_write_timeout(Some(IO_TIMEOUT))
}

fn connect_to_server(address: &str) -> io::Result<(TcpStream, Location)> {
    let retry = |result: io::Result<_>, _| result.or_else(|_| read_greeting(address));
    (1..CONNECTION_ATTEMPT_LIMIT).fold(read_greeting(address), retry)
}

fn read_greeting(address: &str) -> io::Result<(TcpStream, Location)> {
    let stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(GREETING_TIMEOUT))?;
    // The server sends nothing after this line until it is asked, so the buffer loses no bytes.
    let mut line = String::new();
    BufReader::new(&stream).take(4096).read_line(&mut line)?;
    configure_stream(&stream)?;
    Ok((stream, serde_json::from_str(&line)?))
}

/// Measures the round trip and the clock offset. With a `connection_count` above 0 it also sends
/// for `send_duration`; one connection's window cannot fill a link with a long round trip.
pub fn measure_link(
    address: &str,
    client_region: &str,
    connection_count: usize,
    send_duration: Duration,
) -> Result<LinkMeasurement> {
    let measure = || -> io::Result<LinkMeasurement> {
        let (mut stream, server) = connect_to_server(address)?;
        let mut best = (Micros::MAX, 0);
        for _ in 0..ECHO_COUNT {
            let (start, mut server_time) = (get_time(), [0; 8]);
            stream.write_all(&[ECHO])?;
            stream.read_exact(&mut server_time)?;
            let end = get_time();
            best =
                best.min((end - start, Micros::from_le_bytes(server_time) - start.midpoint(end)));
        }
        let streams = (0..connection_count).map(|_| Ok(connect_to_server(address)?.0));
        let streams: Vec<TcpStream> = streams.collect::<io::Result<_>>()?;
        let rate = measure_parallel_rate(streams, |mut stream| {
            let block = vec![SINK; BLOCK_SIZE];
            let byte_count = repeat_for(send_duration, BLOCK_SIZE, || stream.write_all(&block))?;
            stream.shutdown(Shutdown::Write)?;
            stream.read_to_end(&mut Vec::new())?;
            Ok(byte_count)
        })?;
        Ok(LinkMeasurement {
            server_machine: server.machine,
            regions: [client_region.to_owned(), server.region],
            round_trip: best.0,
            clock_offset: best.1,
            bytes_per_second: (connection_count > 0).then_some(rate),
        })
    };
    measure().with_context(|| format!("the link probe to {address} failed"))
}

/// Measures TCP over loopback with a connection for each core.
pub fn measure_loopback(machine: &str, send_duration: Duration) -> Result<LinkMeasurement> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    let location = Location { machine: machine.to_owned(), region: String::new() };
    thread::spawn(move || serve_probes(&listener, &location, 1 + count_cores()));
    measure_link(&address, "", count_cores(), send_duration)
}

/// Measures each rate for about `duration`, and the disk in `directory`.
pub fn measure_machine(directory: &Path, duration: Duration) -> Result<MachineRates> {
    // Together the buffers exceed the last-level cache.
    let core_count = count_cores();
    let buffer_size = ((256 << 20) / core_count).max(32 << 20);
    let buffers: Vec<Vec<u8>> = (0..core_count).map(|_| vec![1; buffer_size]).collect();
    let memory_read = measure_parallel_rate(&buffers, |buffer| {
        repeat_for(duration, buffer_size, || {
            let words = black_box(buffer).as_chunks().0.iter();
            black_box(words.fold(0, |sum, word| sum ^ u64::from_ne_bytes(*word)));
            Ok(())
        })
    })?;
    let hash = measure_parallel_rate(&buffers, |buffer| {
        repeat_for(duration, BLOCK_SIZE, || {
            black_box(blake3::hash(black_box(&buffer[..BLOCK_SIZE])));
            Ok(())
        })
    })?;
    let measure_write = |is_synced: bool, size: usize, thread_count: usize| {
        measure_parallel_rate(&buffers[..thread_count], |buffer| {
            repeat_for(duration, size, || {
                let mut file = tempfile::tempfile_in(directory)?;
                file.write_all(&buffer[..size])?;
                if is_synced { file.sync_all() } else { Ok(()) }
            })
        })
        .with_context(|| format!("the disk probe in {} failed", directory.display()))
    };
    Ok(MachineRates {
        core_count,
        memory_read,
        hash,
        page_cache_write: measure_write(false, 8 << 20, core_count)?,
        synced_write: measure_write(true, 8 << 20, core_count)?,
        fsync_seconds: 4096.0 / measure_write(true, 4096, 1)?,
    })
}

/// Runs `step` at least once and until `duration` has passed. Returns the total of `step_size`.
fn repeat_for(
    duration: Duration,
    step_size: usize,
    mut step: impl FnMut() -> io::Result<()>,
) -> io::Result<usize> {
    let (start, mut byte_count) = (Instant::now(), 0);
    while byte_count == 0 || start.elapsed() < duration {
        step()?;
        byte_count += step_size;
    }
    Ok(byte_count)
}

/// Runs `work` on a thread for each input, and returns the total bytes per second.
fn measure_parallel_rate<T: Send>(
    inputs: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> io::Result<usize> + Sync,
) -> io::Result<f64> {
    let start = Instant::now();
    let byte_count = thread::scope(|scope| {
        let threads: Vec<_> = inputs.into_iter().map(|input| scope.spawn(|| work(input))).collect();
        let results = threads.into_iter().map(|thread| thread.join().expect("probes do not panic"));
        results.sum::<io::Result<usize>>()
    })?;
    Ok(byte_count as f64 / start.elapsed().as_secs_f64())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_connects_again_if_the_server_sends_no_greeting() {
        let listener = bind_probe_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || {
            let _silent_connection = listener.accept();
            let location = Location { machine: "server".into(), region: "east".into() };
            serve_probes(&listener, &location, 1);
        });
        let link = measure_link(&address, "west", 0, Duration::ZERO).unwrap();
        assert_eq!(link.server_machine, "server");
    }

    #[test]
    fn loopback_probe_finds_no_clock_offset_beyond_its_error_bound() {
        let link = measure_loopback("here", Duration::from_millis(10)).unwrap();
        assert_eq!(link.server_machine, "here");
        assert!(link.clock_offset.abs() <= link.round_trip / 2 + 1, "{link:?}");
        assert!(link.bytes_per_second.is_some_and(f64::is_normal));
    }
}
