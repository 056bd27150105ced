# Event streams exhausted a node's memory

- **Found by:** an independent model-run test of the limits.
- **Symptom:** With 20,000 contributions each stream kept about 1 MiB. A node with 512 MiB aborted at about 400 of the permitted 1,024 streams. A channel's streams did the same.
- **Cause:** Each stream built and encoded its whole first event, and kept it. A channel's stream kept its own decoded manifest, and each request that
  waited to check a version for retractions held another copy of the set.
- **Fix:** An event refers to shared sets, and a stream encodes 8 KiB of it once the connection has written the last piece. Requests share one copy of
  each set and of each list of retractions, and a team decodes one pinned manifest at a time.
- **Not chosen:** Charging each event to its team. A stalled follower would then delay the retractions of its team's other followers.
- **Tests:** Those of `crates/http/src/event_stream.rs` and `service/shared_sets.rs`, the script of this name, and for channels `requests_at_limits_exhaust_memory`.
- **Cost:** An event of over 120 ids takes several writes. A token that ends meanwhile cuts the event short, which a client of server-sent events discards.
