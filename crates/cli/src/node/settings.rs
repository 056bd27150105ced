//! A node's settings. A flag overrides the environment, which overrides the TOML file.

use std::{
    fs,
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum, builder::BoolishValueParser};
use serde::Deserialize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Args, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeSettings {
    /// The directory of the node's state, which is created if absent. Required
    #[arg(long, env = "MERGEMESH_DATA_DIR", value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// The key that `keygen` wrote, which is the same on every node. Required. During a rotation the
    /// file has several keys, of which the first is used
    #[arg(long, env = "MERGEMESH_CLUSTER_KEY_FILE", value_name = "FILE")]
    pub cluster_key_file: Option<PathBuf>,
    /// After a change of the cluster key, accept a --data-dir that was last used with this key
    #[arg(long, env = "MERGEMESH_PREVIOUS_KEY_FINGERPRINT", value_name = "HEX")]
    pub previous_key_fingerprint: Option<String>,
    /// Also accept the tokens of each public key in this file, which `keygen --public-output` wrote
    #[arg(long, env = "MERGEMESH_TOKEN_PUBLIC_KEY_FILE", value_name = "FILE")]
    pub token_public_key_file: Option<PathBuf>,
    /// Accept only the tokens of --token-public-key-file
    #[arg(long, env = "MERGEMESH_REFUSE_CLUSTER_KEY_TOKENS", value_name = "BOOL", num_args = 0..=1)]
    #[arg(default_missing_value = "true", value_parser = BoolishValueParser::new())]
    pub refuse_cluster_key_tokens: Option<bool>,
    /// The address for other nodes. Unless it is a wildcard, the node also connects from this IP
    /// [default: 127.0.0.1:7400]
    #[arg(long, env = "MERGEMESH_LISTEN", value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// The address for clients. Outside loopback it needs --tls-cert or --allow-plaintext-http
    /// [default: 127.0.0.1:7480]
    #[arg(long, env = "MERGEMESH_HTTP_LISTEN", value_name = "IP:PORT")]
    pub http_listen: Option<SocketAddr>,
    /// The address at which other nodes reach --listen. Required if that is a wildcard
    /// [default: --listen]
    #[arg(long, env = "MERGEMESH_ADVERTISE", value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The node's region. A write's replicas span two regions when they can [default: default]
    #[arg(long, env = "MERGEMESH_REGION", value_name = "NAME")]
    pub region: Option<String>,
    /// Another node's --listen address. Repeatable, or comma-separated
    #[arg(long, env = "MERGEMESH_SEED", value_name = "HOST:PORT", value_delimiter = ',')]
    #[serde(alias = "seeds")]
    pub seed: Vec<String>,
    /// For autoscaled and preemptible machines: the node serves, but counts as no replica, copies no
    /// retained files, and leaves the fleet at SIGTERM. It is fixed when --data-dir is created
    #[arg(long, env = "MERGEMESH_EPHEMERAL", value_name = "BOOL", num_args = 0..=1)]
    #[arg(default_missing_value = "true", value_parser = BoolishValueParser::new())]
    pub ephemeral: Option<bool>,
    /// Threads that compute merges. Fewer also keep less memory after a burst [default: the core count,
    /// and at most one for each 64 MiB of --memory-limit]
    #[arg(long, env = "MERGEMESH_MERGE_THREADS", value_name = "N")]
    pub merge_threads: Option<NonZeroUsize>,
    /// The memory of the whole node, at least 128, of which its models may take half [default: that of
    /// the machine or the cgroup, and at most 3 times --merge-memory]
    #[arg(long, env = "MERGEMESH_MEMORY_LIMIT", value_name = "MIB")]
    pub memory_limit: Option<u32>,
    /// The part of --memory-limit that the merge's accumulators may take, over all pools [default: a
    /// third]
    #[arg(long, env = "MERGEMESH_MERGE_MEMORY", value_name = "MIB")]
    pub merge_memory: Option<u32>,
    /// Shares every merge, or none, so that tests reach that path with small models and benchmarks
    /// can compare both. Unset, a node chooses by measured cost; see journal/shared-merges.md
    #[arg(long, env = "MERGEMESH_FORCE_SHARING", value_name = "BOOL", hide = true)]
    #[serde(skip)]
    pub force_sharing: Option<bool>,
    /// Serves the status, the metrics and `HEAD` of payloads before the catch-up, so that fault tests can
    /// inspect a stale node. A revoked token then gets them too
    #[arg(long, env = "MERGEMESH_EARLY_DIAGNOSTICS", value_name = "BOOL", hide = true)]
    #[serde(skip)]
    pub early_diagnostics: Option<bool>,
    /// The longest delay from a merge to the snapshot of its sums [default: 45]
    #[arg(long, env = "MERGEMESH_CHECKPOINT_INTERVAL", value_name = "SECONDS")]
    pub checkpoint_interval: Option<NonZeroU32>,
    /// Threads for downloads; up to 4 more move chunks, and N / 4 handle requests and messages
    /// [default: the core count, at most 8]
    #[arg(long, env = "MERGEMESH_IO_THREADS", value_name = "N")]
    pub io_threads: Option<NonZeroUsize>,
    /// The most bytes per second of payloads and patches to and from other nodes, in each direction,
    /// such as 50MB and at least 1MB. Control messages and clients are not limited [default: no limit]
    #[arg(long, env = "MERGEMESH_MAX_BANDWIDTH", value_name = "SIZE")]
    pub max_bandwidth: Option<String>,
    /// Hub clients get a larger model as 8 shards; give every node the same value [default: 47104]
    #[arg(long, env = "MERGEMESH_HUB_FILE_LIMIT", value_name = "MIB")]
    pub hub_file_limit: Option<u32>,
    /// The shortest time between two verifications of each stored file [default: 3600]
    #[arg(long, env = "MERGEMESH_SCRUB_INTERVAL", value_name = "SECONDS")]
    pub scrub_interval: Option<NonZeroU32>,
    /// The node is not ready while it lags this much more than most of its peers [default: 60]
    #[arg(long, env = "MERGEMESH_MAX_LAG", value_name = "SECONDS")]
    pub max_lag: Option<NonZeroU32>,
    /// How long the files of a deleted pool are retained for `pool restore` [default: 604800]
    #[arg(long, env = "MERGEMESH_DELETED_POOL_RETENTION", value_name = "SECONDS")]
    pub deleted_pool_retention: Option<u32>,
    /// How long a replaced contribution is retained for `activate` and `rollback` [default: 86400]
    #[arg(long, env = "MERGEMESH_REPLACED_RETENTION", value_name = "SECONDS")]
    pub replaced_retention: Option<u32>,
    /// The share of the file system that retained files may take [default: 20]
    #[arg(long, env = "MERGEMESH_RETENTION_PERCENT", value_name = "N")]
    pub retention_percent: Option<u8>,
    /// Disk space for the model files of recently requested versions [default: 256]
    #[arg(long, env = "MERGEMESH_VERSION_CACHE_MIB", value_name = "MIB")]
    pub version_cache_mib: Option<u32>,
    /// A PEM certificate chain, to serve HTTPS
    #[arg(long, env = "MERGEMESH_TLS_CERT", value_name = "FILE")]
    pub tls_cert: Option<PathBuf>,
    /// The PEM private key of --tls-cert
    #[arg(long, env = "MERGEMESH_TLS_KEY", value_name = "FILE")]
    pub tls_key: Option<PathBuf>,
    /// Serve HTTP without TLS outside loopback
    #[arg(long, env = "MERGEMESH_ALLOW_PLAINTEXT_HTTP", value_name = "BOOL", num_args = 0..=1)]
    #[arg(default_missing_value = "true", value_parser = BoolishValueParser::new())]
    pub allow_plaintext_http: Option<bool>,
    /// The format of the log [default: text]
    #[arg(long, env = "MERGEMESH_LOG_FORMAT", value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,
    /// A level, or a filter such as info,mergemesh_http=debug [default: info]
    #[arg(long, env = "MERGEMESH_LOG_LEVEL", value_name = "FILTER")]
    pub log_level: Option<String>,
}

impl NodeSettings {
    /// Takes each unset value from the TOML file at `path`, whose paths are relative to itself.
    pub fn apply_file(self, path: &Path) -> Result<Self> {
        let read = || -> Result<Self> { Ok(toml::from_str(&fs::read_to_string(path)?)?) };
        let file =
            read().with_context(|| format!("cannot read the configuration file {path:?}"))?;
        // An empty path would resolve to the file's own directory.
        ensure!(
            file.data_dir.as_ref().is_none_or(|value| value != Path::new("")),
            "data_dir is empty in {path:?}"
        );
        let resolve = |relative_path: PathBuf| path.with_file_name("").join(relative_path);
        Ok(Self {
            data_dir: self.data_dir.or(file.data_dir.map(resolve)),
            cluster_key_file: self.cluster_key_file.or(file.cluster_key_file.map(resolve)),
            previous_key_fingerprint: self
                .previous_key_fingerprint
                .or(file.previous_key_fingerprint),
            token_public_key_file: self
                .token_public_key_file
                .or(file.token_public_key_file.map(resolve)),
            refuse_cluster_key_tokens: self
                .refuse_cluster_key_tokens
                .or(file.refuse_cluster_key_tokens),
            listen: self.listen.or(file.listen),
            http_listen: self.http_listen.or(file.http_listen),
            advertise: self.advertise.or(file.advertise),
            region: self.region.or(file.region),
            seed: if self.seed.is_empty() { file.seed } else { self.seed },
            ephemeral: self.ephemeral.or(file.ephemeral),
            merge_threads: self.merge_threads.or(file.merge_threads),
            memory_limit: self.memory_limit.or(file.memory_limit),
            merge_memory: self.merge_memory.or(file.merge_memory),
            force_sharing: self.force_sharing,
            early_diagnostics: self.early_diagnostics,
            checkpoint_interval: self.checkpoint_interval.or(file.checkpoint_interval),
            io_threads: self.io_threads.or(file.io_threads),
            max_bandwidth: self.max_bandwidth.or(file.max_bandwidth),
            hub_file_limit: self.hub_file_limit.or(file.hub_file_limit),
            max_lag: self.max_lag.or(file.max_lag),
            scrub_interval: self.scrub_interval.or(file.scrub_interval),
            deleted_pool_retention: self.deleted_pool_retention.or(file.deleted_pool_retention),
            replaced_retention: self.replaced_retention.or(file.replaced_retention),
            retention_percent: self.retention_percent.or(file.retention_percent),
            version_cache_mib: self.version_cache_mib.or(file.version_cache_mib),
            tls_cert: self.tls_cert.or(file.tls_cert.map(resolve)),
            tls_key: self.tls_key.or(file.tls_key.map(resolve)),
            allow_plaintext_http: self.allow_plaintext_http.or(file.allow_plaintext_http),
            log_format: self.log_format.or(file.log_format),
            log_level: self.log_level.filter(|text| !text.trim().is_empty()).or(file.log_level),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fills_unset_values_from_a_file_with_a_byte_order_mark_and_crlf() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        let text = "\u{feff}data_dir = 'data'\r\nregion = 'eu'\r\nseed = ['a:1']\r\n";
        fs::write(&path, text).unwrap();
        let create_flags = || NodeSettings { region: Some("us".into()), ..Default::default() };
        let expected = NodeSettings {
            data_dir: Some(directory.path().join("data")),
            seed: vec!["a:1".into()],
            ..create_flags()
        };
        assert_eq!(create_flags().apply_file(&path).unwrap(), expected);

        fs::write(&path, "data_dir = ''").unwrap();
        assert!(create_flags().apply_file(&path).unwrap_err().to_string().contains("is empty"));

        fs::write(&path, "regoin = 'eu'").unwrap();
        let error = create_flags().apply_file(&path).unwrap_err();
        assert!(format!("{error:#}").contains("unknown field `regoin`"), "{error:#}");
    }
}
