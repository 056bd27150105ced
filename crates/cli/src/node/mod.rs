//! `node`.

mod credentials;
mod settings;

use std::{
    io::{self, IsTerminal},
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    num::NonZeroUsize,
    os::fd::AsFd,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use credentials::CredentialFiles;
use mergemesh_api::{quote_text, validate_region_name};
use mergemesh_http::{HttpConfig, Limits, ReloadState, serve_http};
use mergemesh_launcher::{MemorySettings, compute_available_memory};
use mergemesh_node::{
    DEFAULT_DELETED_POOL_RETENTION, DEFAULT_REPLACED_RETENTION, DEFAULT_RETENTION_PERCENT,
    DEFAULT_SCRUB_INTERVAL, DEFAULT_SNAPSHOT_INTERVAL, DEFAULT_VERSION_CACHE_SIZE, Node,
    NodeConfig, bind_listener, limit_process_memory,
};
use settings::{LogFormat, NodeSettings};
use tokio::{
    net::unix::pipe,
    signal::unix::{SignalKind, signal},
    sync::watch,
};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

use crate::{
    log_queue::{QueuedStderr, start_log_queue},
    process::{get_core_count, listen_for_termination, raise_open_file_limit},
};

const DEFAULT_LISTEN: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7400));
const DEFAULT_HTTP_LISTEN: SocketAddr =
    SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7480));
const MAX_DEFAULT_IO_THREADS: usize = 8;
/// A container may see all cores of its machine, and each thread has up to 12 MiB of buffers.
const MIN_MIB_PER_MERGE_THREAD: usize = 64;
/// Messages and requests mostly run under one lock, so more threads for them only add wakeups.
const IO_THREADS_PER_MESSAGE_THREAD: usize = 4;

/// Clients' connections may take this share of the file descriptors, which leaves the rest for
/// the files that they transfer, for peers and for the store.
const FILE_LIMIT_DIVISOR: u64 = 4;

#[derive(Args)]
pub struct NodeArguments {
    /// A TOML file whose keys are these flags' names, with underscores. Its paths are relative to it
    #[arg(long, env = "MERGEMESH_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    settings: NodeSettings,
    /// Skip the waits for a running fleet and for most known nodes. Pass it only when every remaining
    /// node is starting, since a restored node may otherwise serve its backup. It has no TOML key
    #[arg(long, env = "MERGEMESH_WHOLE_FLEET_START")]
    whole_fleet_start: bool,
    /// Let a file copy of a data directory join its original's fleet from a new address, although no seed
    /// is of that fleet. Only the copy's first start needs it. It has no TOML key
    #[arg(long, env = "MERGEMESH_ACCEPT_DIRECTORY_COPY")]
    accept_directory_copy: bool,
    /// Shut down when the pipe on standard input is closed. For the children of `cluster up`
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
}

pub fn run_node(arguments: NodeArguments) -> Result<()> {
    let NodeArguments {
        config,
        mut settings,
        whole_fleet_start,
        accept_directory_copy,
        exit_with_stdin,
    } = arguments;
    if let Some(path) = config {
        settings = settings.apply_file(&path)?;
    }
    let files = CredentialFiles::new(&settings)?;
    let node_config =
        create_node_config(&settings, &files, whole_fleet_start, accept_directory_copy)?;
    limit_process_memory(&node_config, read_enforced_mib(&settings) << 20);
    let http_address = settings.http_listen.unwrap_or(DEFAULT_HTTP_LISTEN);
    let certificate = files.read_certificate()?;
    let reload_state = watch::Sender::new(ReloadState { certificate, has_failed: false });
    let http_config = create_http_config(&settings, http_address, reload_state.subscribe())?;
    initialize_logging(&settings)?;

    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(node_config.io_threads.div_ceil(IO_THREADS_PER_MESSAGE_THREAD))
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve_node(
        node_config,
        http_address,
        http_config,
        files,
        reload_state,
        exit_with_stdin,
    ));
    // Every acknowledged write is durable, so nothing is worth waiting for.
    runtime.shutdown_background();
    result
}

async fn serve_node(
    node_config: NodeConfig,
    http_address: SocketAddr,
    http_config: HttpConfig,
    files: CredentialFiles,
    reload_state: watch::Sender<ReloadState>,
    exit_with_stdin: bool,
) -> Result<()> {
    let shutdown = CancellationToken::new();
    cancel_after(&shutdown, listen_for_termination()?);
    let hangups = signal(SignalKind::hangup())?;
    if exit_with_stdin {
        let stdin = pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?);
        let mut stdin = stdin.context("--exit-with-stdin requires a pipe on standard input")?;
        cancel_after(&shutdown, async move {
            tokio::io::copy(&mut stdin, &mut tokio::io::sink()).await
        });
    }
    let listener = bind_listener(http_address)
        .with_context(|| format!("cannot listen on --http-listen {http_address}"))?;
    let scheme = if reload_state.borrow().certificate.is_some() { "https" } else { "http" };
    let url = format!("{scheme}://{}", listener.local_addr()?);

    let node = Node::start(node_config).await?;
    tokio::spawn(files.reload_on_signal(hangups, node.clone(), reload_state));
    let node_id = node.get_status().await.node_id;
    tracing::info!(%node_id, url, "serving the HTTP API");
    serve_http(listener, node.clone(), http_config, shutdown).await;
    node.shutdown().await;
    tracing::info!("stopped");
    Ok(())
}

fn cancel_after(token: &CancellationToken, event: impl Future + Send + 'static) {
    let token = token.clone();
    tokio::spawn(async move {
        event.await;
        token.cancel();
    });
}

/// Returns `text` without surrounding whitespace. The host is resolved at each connection.
fn parse_host_and_port(flag: &str, text: &str) -> Result<String> {
    let is_valid = text.trim().rsplit_once(':').is_some_and(|(host, port)| {
        let is_name = !host.is_empty()
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        // A link-local address has a zone.
        let address = host.trim_matches(['[', ']']).split('%').next();
        let is_ipv6 = address.is_some_and(|it| it.parse::<std::net::Ipv6Addr>().is_ok());
        (is_name || is_ipv6) && port.parse::<u16>().is_ok_and(|port| port != 0)
    });
    ensure!(is_valid, "{flag} must be HOST:PORT, got {}", quote_text(text));
    Ok(text.trim().to_owned())
}

/// Returns `--memory-limit` without what `--merge-memory` implies, which is no reason to refuse a request.
fn read_enforced_mib(settings: &NodeSettings) -> usize {
    compute_available_memory(1).min(settings.memory_limit.unwrap_or(u32::MAX)) as usize
}

fn get_merge_thread_count(settings: &NodeSettings) -> usize {
    let max_count = (read_enforced_mib(settings) / MIN_MIB_PER_MERGE_THREAD).max(1);
    settings.merge_threads.map_or(get_core_count().min(max_count), NonZeroUsize::get)
}

fn get_io_thread_count(settings: &NodeSettings) -> usize {
    settings.io_threads.map_or(get_core_count().min(MAX_DEFAULT_IO_THREADS), NonZeroUsize::get)
}

fn create_node_config(
    settings: &NodeSettings,
    files: &CredentialFiles,
    is_whole_fleet_start: bool,
    accepts_directory_copy: bool,
) -> Result<NodeConfig> {
    let data_directory = settings.data_dir.clone().context("--data-dir is required")?;
    let listen = settings.listen.unwrap_or(DEFAULT_LISTEN);
    let advertise = settings.advertise.as_ref();
    let region = settings.region.clone().unwrap_or_else(|| "default".to_owned());
    validate_region_name(&region)?;
    // The parser of the flags splits their values, and that of the config file does not.
    let seeds = settings.seed.iter().flat_map(|text| text.split(','));
    let seeds = seeds.filter(|seed| !seed.trim().is_empty());
    let retention_percent = settings.retention_percent.unwrap_or(DEFAULT_RETENTION_PERCENT);
    ensure!(
        retention_percent <= 100,
        "--retention-percent must be at most 100, got {retention_percent}"
    );
    let MemorySettings { memory_limit, merge_memory } = MemorySettings::resolve_defaults(
        settings.memory_limit,
        settings.merge_memory,
        compute_available_memory(1),
    )?;
    Ok(NodeConfig {
        retention_percent,
        replaced_retention: settings
            .replaced_retention
            .map_or(DEFAULT_REPLACED_RETENTION, |seconds| Duration::from_secs(seconds.into())),
        deleted_pool_retention: settings
            .deleted_pool_retention
            .map_or(DEFAULT_DELETED_POOL_RETENTION, |seconds| Duration::from_secs(seconds.into())),
        data_directory,
        keyring: files.read_keyring()?.into(),
        previous_key_fingerprint: settings.previous_key_fingerprint.clone(),
        listen,
        advertise: advertise.map(|text| parse_host_and_port("--advertise", text)).transpose()?,
        region,
        seeds: seeds.map(|text| parse_host_and_port("--seed", text)).collect::<Result<_>>()?,
        is_whole_fleet_start,
        accepts_directory_copy,
        is_ephemeral: settings.ephemeral == Some(true),
        io_threads: get_io_thread_count(settings),
        merge_threads: get_merge_thread_count(settings),
        max_bandwidth: settings.max_bandwidth.as_deref().map(parse_bandwidth).transpose()?,
        version_cache_size: settings
            .version_cache_mib
            .map_or(DEFAULT_VERSION_CACHE_SIZE, |size| u64::from(size) << 20),
        merge_memory: (merge_memory as usize) << 20,
        memory_limit: (memory_limit as usize) << 20,
        forced_sharing: settings.force_sharing,
        download_memory: ((memory_limit as usize) << 20) / 12,
        snapshot_interval: settings
            .checkpoint_interval
            .map_or(DEFAULT_SNAPSHOT_INTERVAL, |seconds| Duration::from_secs(seconds.get().into())),
        max_lag: settings.max_lag.map(|seconds| Duration::from_secs(seconds.get().into())),
        scrub_interval: settings
            .scrub_interval
            .map_or(DEFAULT_SCRUB_INTERVAL, |seconds| Duration::from_secs(seconds.get().into())),
    })
}

fn create_http_config(
    settings: &NodeSettings,
    address: SocketAddr,
    reload_state: watch::Receiver<ReloadState>,
) -> Result<HttpConfig> {
    ensure!(
        settings.tls_cert.is_some()
            || address.ip().is_loopback()
            || settings.allow_plaintext_http == Some(true),
        "--http-listen {address} is outside loopback and would expose tokens: pass --tls-cert and \
         --tls-key, or --allow-plaintext-http"
    );
    let mut limits =
        Limits { max_download_threads: get_io_thread_count(settings), ..Limits::default() };
    if let Some(mebibytes) = settings.hub_file_limit {
        limits.max_hub_file_size = u64::from(mebibytes) << 20;
    }
    let file_share = raise_open_file_limit() / FILE_LIMIT_DIVISOR;
    limits.max_connections =
        limits.max_connections.min(file_share.try_into().unwrap_or(usize::MAX));
    Ok(HttpConfig {
        reload_state,
        limits,
        has_early_diagnostics: settings.early_diagnostics == Some(true),
    })
}

/// `EnvFilter` alone takes an unknown level for a target, and logs nothing of the other targets.
fn parse_log_filter(text: &str) -> Result<EnvFilter> {
    let directives = Vec::from_iter(text.split(',').map(str::trim).filter(|it| !it.is_empty()));
    let is_level = |text: &&str| text.parse::<LevelFilter>().is_ok();
    let is_target =
        |text: &str| text.contains(['=', ':', '[', ']']) || text.starts_with("mergemesh");
    if let Some(word) = directives.iter().find(|it| !is_level(it) && !is_target(it)) {
        bail!(
            "{} is no level; use error, warn, info, debug, trace or off, or TARGET=LEVEL",
            quote_text(word)
        );
    }
    let default_level = if directives.is_empty() { "info" } else { "error" };
    let default_level = (!directives.iter().any(is_level)).then_some(default_level);
    Ok(EnvFilter::try_new(Vec::from_iter(default_level.into_iter().chain(directives)).join(","))?)
}

fn initialize_logging(settings: &NodeSettings) -> Result<()> {
    let level = settings.log_level.as_deref().unwrap_or_default();
    let filter = parse_log_filter(level)
        .with_context(|| format!("invalid --log-level {}", quote_text(level)))?;
    start_log_queue().context("cannot start the log's thread")?;
    // The subscriber would report its errors with `eprintln!`, which can block or panic.
    let builder = tracing_subscriber::fmt().log_internal_errors(false);
    let builder = builder.with_env_filter(filter).with_writer(|| QueuedStderr);
    match settings.log_format.unwrap_or_default() {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}

/// At a lower limit a chunk takes so long that peers take the node for unresponsive.
const MIN_BANDWIDTH: u64 = 1_000_000;

fn parse_bandwidth(text: &str) -> Result<std::num::NonZeroU64> {
    let rate = crate::byte_rate::parse_byte_rate(text).context("invalid --max-bandwidth")?;
    anyhow::ensure!(
        rate.get() >= MIN_BANDWIDTH,
        "--max-bandwidth must be at least 1MB, got {text:?}"
    );
    Ok(rate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_filter_never_disables_errors_by_mistake() {
        let get_filter = |text| parse_log_filter(text).unwrap().to_string();
        assert_eq!(["", " ", "WARN", "off"].map(get_filter), ["info", "info", "warn", "off"]);
        assert_eq!(get_filter("mergemesh_http=debug"), "mergemesh_http=debug,error");
        assert_eq!(get_filter("info, mergemesh_http=debug"), "mergemesh_http=debug,info");
        for text in ["warning", "verbose", "warning,mergemesh_http=debug", "mergemesh=warning"] {
            assert!(parse_log_filter(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_host_is_one_name_or_address() {
        for text in ["node-1.a_b.:7400", "10.0.0.1:1", "[::1]:7400", "[fe80::1%2]:7400"] {
            assert_eq!(parse_host_and_port("--seed", text).unwrap(), text);
        }
        for text in ["a:7400,b:7400", "a:7400 b:7400", "a:7400;b:7400", "a:1:7400", ":7400"] {
            assert!(parse_host_and_port("--seed", text).is_err(), "{text}");
        }
    }
}
