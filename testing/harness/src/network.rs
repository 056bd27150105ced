//! A wide-area network on one machine: a network namespace and a rate limit for each host, and delay
//! between regions. It needs iproute2 and `/dev/net/tun`, but not netem.
//!
//! Each region is a bridge. Packets between regions are routed through a TUN device, whose reader
//! holds each for half of the round trip. This process reaches each host over a second link without a
//! limit or a delay, so its observations neither wait for the hosts' traffic nor slow it.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read, Write},
    net::Ipv4Addr,
    os::{
        fd::{AsFd, AsRawFd},
        unix::process::CommandExt,
    },
    process::Command,
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::thread::{UnshareFlags, gettid, move_into_link_name_space, unshare_unsafe};

use crate::{command::run_command, isolation::has_private_namespaces};

pub const ROUND_TRIP_MILLISECONDS: [[u64; 4]; 4] =
    [[0, 65, 80, 200], [65, 0, 140, 160], [80, 140, 0, 170], [200, 160, 170, 0]];
/// A large MTU keeps the packet rate low enough for one thread.
const MTU: usize = 60_000;
/// The address of this process on every host's second link.
const OBSERVER_ADDRESS: &str = "10.255.0.1";
/// The offsets in an IPv4 header of the second byte of each address, which is the region.
const REGION_OFFSETS: [usize; 2] = [13, 17];

struct Host {
    namespace: Arc<File>,
    address: Ipv4Addr,
}

/// A process can create one network, which ends with it.
pub struct Network {
    hosts: Vec<Host>,
}

/// Runs each line of `script` as a command, in the network namespace of this thread.
fn run_script(script: &str) -> Result<()> {
    script.lines().try_for_each(|line| {
        let mut words = line.split_whitespace();
        let program = words.next().context("the script has an empty line")?;
        run_command(Command::new(program).args(words)).map(drop)
    })
}

fn run_on_new_thread<T: Send>(function: impl FnOnce() -> T + Send) -> T {
    let result = thread::scope(|scope| scope.spawn(function).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Network {
    /// Creates a host without a rate limit for each region index in `host_regions`.
    pub fn create(host_regions: &[usize]) -> Result<Self> {
        ensure!(has_private_namespaces(), "a network needs a call of `enter_namespaces` first");
        let region_limit = ROUND_TRIP_MILLISECONDS.len();
        ensure!(
            host_regions.iter().all(|&region| region < region_limit),
            "an emulated network has at most {region_limit} regions"
        );
        for (name, value) in
            [("ip_forward", "1"), ("conf/all/rp_filter", "0"), ("conf/default/rp_filter", "0")]
        {
            let path = format!("/proc/sys/net/ipv4/{name}");
            fs::write(&path, value).with_context(|| format!("cannot write {path}"))?;
        }
        let device = open_tun_device("wan").context("cannot create a device with /dev/net/tun")?;
        run_script(&format!(
            "ip link set wan mtu {MTU} txqueuelen 20000 up
             ip route add 10.0.0.0/14 dev wan table 100
             ip address add {OBSERVER_ADDRESS}/32 dev lo
             ip rule add iif lo table 101"
        ))?;
        for region in 0..region_limit {
            // Without its own MAC address, a bridge changes it as ports are added.
            run_script(&format!(
                "ip link add region{region} address 2:0:0:0:0:{region} mtu {MTU} up type bridge
                 ip address add 10.{region}.255.1/16 dev region{region}
                 ip rule add iif region{region} table 100"
            ))?;
        }
        let hosts = host_regions.iter().enumerate().map(|(i, &region)| create_host(i, region));
        let hosts = hosts.collect::<Result<_>>()?;
        let ((sender, receiver), reader) = (mpsc::channel(), device.try_clone()?);
        thread::spawn(move || read_packets(reader, &sender));
        thread::spawn(move || write_packets(device, &receiver));
        Ok(Self { hosts })
    }

    pub fn get_address(&self, host: usize) -> Ipv4Addr {
        self.hosts[host].address
    }

    /// Limits the link of `host` in each direction. It may be called at any time.
    pub fn set_link_rate(&self, host: usize, bytes_per_second: u64) -> Result<()> {
        let limit = format!("root tbf rate {}bit burst 512kb latency 200ms", 8 * bytes_per_second);
        run_script(&format!("tc qdisc replace dev host{host} {limit}"))?;
        self.run_on_host(host, || run_script(&format!("tc qdisc replace dev eth0 {limit}")))
    }

    /// Returns the bytes that `host` has sent to other hosts, with their packets' headers.
    pub fn read_sent_size(&self, host: usize) -> Result<u64> {
        let device = procfs::net::dev_status()?.remove(&format!("host{host}"));
        Ok(device.with_context(|| format!("host {host} has no device"))?.recv_bytes)
    }

    /// Calls `function` on a thread whose sockets, threads and processes belong to `host`.
    pub fn run_on_host<T: Send>(
        &self,
        host: usize,
        function: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        run_on_new_thread(|| {
            move_into_link_name_space(self.hosts[host].namespace.as_fd(), None)?;
            function()
        })
    }

    /// Makes `command` run on `host`.
    pub fn assign_command(&self, host: usize, command: &mut Command) {
        let namespace = self.hosts[host].namespace.clone();
        // SAFETY: the closure makes one system call and neither allocates nor locks.
        unsafe {
            command.pre_exec(move || Ok(move_into_link_name_space(namespace.as_fd(), None)?));
        }
    }
}

fn create_host(index: usize, region: usize) -> Result<Host> {
    let address = Ipv4Addr::new(10, region as u8, (index / 250) as u8, (index % 250 + 1) as u8);
    let router_thread = gettid().as_raw_pid();
    let namespace = run_on_new_thread(|| {
        // SAFETY: the flags do not contain `FILES`.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
        run_script(&format!(
            "ip link set lo up
             ip link add eth0 mtu {MTU} up type veth peer host{index} mtu {MTU} netns {router_thread}
             ip link add eth1 mtu {MTU} up type veth peer observer{index} mtu {MTU} netns {router_thread}
             ip address add {address}/16 dev eth0
             ip route add 10.0.0.0/14 via 10.{region}.255.1
             ip route add {OBSERVER_ADDRESS} dev eth1"
        ))?;
        anyhow::Ok(File::open("/proc/thread-self/ns/net")?)
    })?;
    run_script(&format!(
        "ip link set host{index} master region{region} up
         ip link set observer{index} up
         ip route add {address} dev observer{index} src {OBSERVER_ADDRESS} table 101"
    ))?;
    Ok(Host { namespace: Arc::new(namespace), address })
}

fn open_tun_device(name: &str) -> io::Result<File> {
    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    // SAFETY: `ifreq` has only integers and pointers, for which zero is valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(target, byte)| *target = byte as _);
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
    // SAFETY: `TUNSETIFF` takes a pointer to an `ifreq`, which outlives the call.
    match unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) } {
        0 => Ok(device),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns `None` unless `packet` is an IPv4 packet between two regions.
fn find_delay(packet: &[u8]) -> Option<Duration> {
    let header = packet.first_chunk::<20>().filter(|header| header[0] >> 4 == 4)?;
    let [source, destination] = REGION_OFFSETS.map(|offset| usize::from(header[offset]));
    Some(Duration::from_millis(*ROUND_TRIP_MILLISECONDS.get(source)?.get(destination)?) / 2)
}

/// A packet, and the time at which it arrives.
type DelayedPacket = (Instant, Vec<u8>);

fn read_packets(mut device: File, sender: &Sender<DelayedPacket>) {
    let mut buffer = vec![0; MTU];
    loop {
        let packet = match device.read(&mut buffer) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            result => &buffer[..result.expect("the TUN device is readable")],
        };
        if let Some(delay) = find_delay(packet) {
            sender.send((Instant::now() + delay, packet.to_vec())).expect("the writer runs");
        }
    }
}

fn write_packets(mut device: File, receiver: &Receiver<DelayedPacket>) {
    let mut queue: BTreeMap<(Instant, u64), Vec<u8>> = BTreeMap::new();
    for sequence in 0.. {
        let next_time = queue.keys().next().map(|key| key.0);
        match receiver.recv_timeout(next_time.map_or(Duration::MAX, |time| time - Instant::now())) {
            Ok((time, packet)) => drop(queue.insert((time, sequence), packet)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        while let Some(entry) = queue.first_entry().filter(|e| e.key().0 <= Instant::now()) {
            // A failed write is a lost packet, which its sender retransmits.
            let _ = device.write(&entry.remove());
        }
    }
}
