//! The tuning constants of bindings.

use std::time::Duration;

/// A payload of a smaller canonical size decodes in about the CPU time of two floods and a file.
pub const MIN_BOUND_PAYLOAD_SIZE: u64 = 4 << 20;
/// The distinct node ids that confirm a binding, so that one faulty node cannot.
pub const VERIFIER_COUNT: usize = 2;
/// How long a complete file whose write has ended waits for a binding. It covers two requests to
/// another region. The verifiers flood their bindings before the record exists, so the wait is rare.
pub const BINDING_TIMEOUT: Duration = Duration::from_secs(1);
/// How many holders each repeated request asks. The first asks one.
pub const RETRY_PEER_COUNT: usize = 3;
/// A flooded binding stays in memory this long, which outlasts its flood and its write.
pub const FLOOD_RETENTION: Duration = Duration::from_secs(60);
/// Two different summaries already make a node decode. A third lets a majority show after two faults.
pub const MAX_CLAIMS_PER_BLOB: usize = 3;
/// A tensor takes at most 15 bytes, so this is enough for 69,000.
pub const MAX_SUMMARY_SIZE: usize = 1 << 20;
/// With [`MAX_BLOB_COUNT`] it bounds the memory. A payload beyond either limit is decoded.
pub const MAX_TOTAL_SUMMARY_SIZE: usize = 32 << 20;
pub const MAX_BLOB_COUNT: usize = 8192;
