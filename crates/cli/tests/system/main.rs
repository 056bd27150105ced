//! Tests of the `mergemesh` binary and its HTTP API, on real processes, sockets and disks.

mod bad_input;
mod channels;
mod checkpoints;
mod cluster;
mod commands;
mod decode_queue;
mod downloads;
mod encodings;
mod forks;
mod http_api;
mod limits;
mod many_pools;
mod node;
mod partial_deltas;
mod policies;
mod pools;
mod pull_output;
mod rights;
mod shutdown;
mod slots;
mod support;
mod teams;
mod tokens;
mod upgrade;
mod variants;
mod versions;
