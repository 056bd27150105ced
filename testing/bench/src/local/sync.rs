//! `sync`. Two state machines in this process give exact byte counts, and real nodes confirm them.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use mergemesh_crdt::{Add, Operation, Record};
use mergemesh_harness::deltas::DeltaKey;
use mergemesh_protocol::{
    Config, Core, Effect, Event, Identity, LinkId, Message, Now, RestoredState,
};
use mergemesh_types::{BlobRef, Hash, Weight};

use super::{Cluster, ProductArguments, create_run_options};

const LINK: LinkId = LinkId(1);
const LENGTH_PREFIX_SIZE: usize = 4;
const CONFIRMED_DIFFERENCE_COUNT: u32 = 100;

#[derive(Args)]
pub struct SyncArguments {
    #[command(flatten)]
    product: ProductArguments,
    #[arg(long, value_delimiter = ',', default_value = "50000,500000")]
    records: Vec<usize>,
    #[arg(long, value_delimiter = ',', default_value = "0,1,100,10000")]
    differences: Vec<usize>,
    /// The history of the real nodes; 0 skips them
    #[arg(long, default_value_t = 50_000)]
    process_records: u32,
}

/// Returns pushes and their retractions, at 50 a minute.
fn create_records(count: usize) -> Vec<Record> {
    let (pool_id, team) = (Hash(rand::random()), "team-1".to_owned());
    let create_pair = |_| {
        let payload = BlobRef { hash: Hash(rand::random()), size: 10_000_000 };
        let add = Add {
            pool_id,
            payload,
            revision: 0,
            weight: Weight::ONE,
            team: team.clone(),
            label: None,
        };
        let (payload_hash, team) = (payload.hash, team.clone());
        [Operation::Add(add), Operation::Retract { pool_id, payload_hash, revision: 0, team }]
    };
    let operations = (0..).flat_map(create_pair).take(count).zip(0..);
    operations
        .map(|(operation, index)| Record::new(1_800_000_000_000 + index * 1200, &operation))
        .collect()
}

fn create_core(index: u8, records: Vec<Record>) -> Core {
    let address = format!("node-{index}:1").into();
    let identity = Identity { node_id: Hash([index; 32]), address, region: "region".into() };
    let config = Config {
        identity,
        seeds: vec!["node-2:1".into()],
        random_seed: index.into(),
        scrub_interval: Duration::from_secs(3600),
        retention: Default::default(),
    };
    Core::new(config, RestoredState { records, ..RestoredState::default() }, Now::default())
}

#[derive(Default)]
struct Exchange {
    byte_count: usize,
    round_trip_count: usize,
    cpu_time: Duration,
    longest_event: Duration,
}

impl Exchange {
    fn deliver_event(&mut self, core: &mut Core, event: Event) {
        let start = Instant::now();
        core.handle_event(Now::default(), event);
        self.cpu_time += start.elapsed();
        self.longest_event = self.longest_event.max(start.elapsed());
    }

    /// Executes the sender's effects, and returns whether it sent a message.
    fn execute_effects(&mut self, sender: &mut Core, receiver: &mut Core) -> Result<bool> {
        let mut has_sent = false;
        while let Some(effect) = sender.poll_effect() {
            match effect {
                Effect::Send {
                    message: Message::Members(_) | Message::MemberBuckets(_), ..
                } => {}
                Effect::Send { message, .. } => {
                    let mut frame = Vec::new();
                    message.encode(&mut frame);
                    self.byte_count += LENGTH_PREFIX_SIZE + frame.len();
                    has_sent = true;
                    let message = Message::decode(&frame)?;
                    self.deliver_event(receiver, Event::Message { link: LINK, message });
                }
                Effect::StoreRecords(records) => {
                    self.deliver_event(sender, Event::RecordsStored(records))
                }
                _ => {}
            }
        }
        Ok(has_sent)
    }
}

/// Opens a link, and runs both nodes until they are silent. Membership traffic is left out.
fn reconcile_sets(stale_records: Vec<Record>, records: Vec<Record>) -> Result<Exchange> {
    let (mut stale, mut current) = (create_core(1, stale_records), create_core(2, records));
    let create_event = |peer: &Core| Event::LinkOpened {
        link: LINK,
        peer: peer.get_identity().clone(),
        release: mergemesh_protocol::Release::get_current(),
        dialed_address: None,
    };
    let mut exchange = Exchange::default();
    exchange.deliver_event(&mut stale, create_event(&current));
    exchange.deliver_event(&mut current, create_event(&stale));
    while exchange.execute_effects(&mut stale, &mut current)?
        | exchange.execute_effects(&mut current, &mut stale)?
    {
        exchange.round_trip_count += 1;
    }
    ensure!(
        stale.get_records().iter().count() == current.get_records().get_count(),
        "the record counts differ"
    );
    ensure!(
        stale.get_records().get_root() == current.get_records().get_root(),
        "the record roots differ"
    );
    Ok(exchange)
}

/// Returns the control bytes that a node exchanges, TLS handshakes included, to catch up after a
/// restart during which it missed `count` records.
async fn measure_restart(cluster: &Cluster, count: u32) -> Result<u64> {
    const NODE: usize = 3;
    cluster.run.get_cluster().kill_node(NODE)?;
    for index in 0..count / 2 {
        let push = cluster.run.client.prepare_push(DeltaKey::Small(u32::MAX - index)).await?;
        cluster.send_write(&push, 0).await?;
        cluster.send_write(&push.to_retraction(), 0).await?;
    }
    cluster.run.get_cluster().start_node(NODE)?;
    let fleet = &cluster.run.client.fleet;
    let (record_count, start) = (fleet.get_status(0).await?.record_count, Instant::now());
    loop {
        let status = fleet.get_status(NODE).await.ok();
        if let Some(status) = status.filter(|status| status.ready) {
            ensure!(status.record_count == record_count, "a ready node lacks records: {status:?}");
            return Ok(status.bytes_sent.control + status.bytes_received.control);
        }
        ensure!(start.elapsed() < super::CONVERGENCE_TIMEOUT, "node {NODE} did not catch up");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub async fn run_benchmark(arguments: SyncArguments) -> Result<()> {
    println!("records differences position record_bytes other_bytes round_trips cpu_ms longest_ms");
    for &count in &arguments.records {
        let records = create_records(count);
        for difference_count in
            arguments.differences.iter().map(|difference| count.min(*difference))
        {
            let newest = (count - difference_count..count).collect();
            let scattered =
                rand::seq::index::sample(&mut rand::rng(), count, difference_count).into_vec();
            let cases: [(_, Vec<_>); 2] = [("newest", newest), ("scattered", scattered)];
            for (position, mut missing) in cases.into_iter().take(difference_count + 1) {
                missing.sort_unstable();
                let kept = (0..count).filter(|index| missing.binary_search(index).is_err());
                let exchange = reconcile_sets(
                    kept.map(|index| records[index].clone()).collect(),
                    records.clone(),
                )?;
                let record_size: usize =
                    missing.iter().map(|index| records[*index].as_bytes().len()).sum();
                println!(
                    "{count} {difference_count} {position} {record_size} {} {} {:.1} {:.1}",
                    exchange.byte_count - record_size,
                    exchange.round_trip_count,
                    exchange.cpu_time.as_secs_f64() * 1e3,
                    exchange.longest_event.as_secs_f64() * 1e3
                );
            }
        }
    }
    if arguments.process_records > 0 {
        let mut options = create_run_options(256_000);
        options.workload.history_records = arguments.process_records;
        let mut cluster = Cluster::create(&arguments.product, (4, 1), None, options)?;
        cluster.run.set_up().await?;
        let equal_size = measure_restart(&cluster, 0).await?;
        let stale_size = measure_restart(&cluster, CONFIRMED_DIFFERENCE_COUNT).await?;
        cluster.finish().await?;
        println!(
            "control bytes of a restart: {equal_size} with equal sets, {stale_size} without the \
             {CONFIRMED_DIFFERENCE_COUNT} newest records"
        );
    }
    Ok(())
}
