# Full disks delay pushes

- **Found by** an independent model-run test of the fixes for eviction. No release had it.
- **Symptom.** On disks that were full of expirable payloads, most pushes took 8.5 s instead of 0.1 s.
- **Cause.** An offer may not evict, so a replica gets its file only with the lease. Until then a replica in another region discarded the chunks of its
  subscription, and still counted them as requested. It asked again only when their stripes were overdue, after `MAX_SILENCE`.
- **Fix.** A transfer that loses its file, or gets none, requests every chunk from its upstream peers again (`Route::reset_upstream_requests`).
- **Test.** `an_importer_requests_its_subscribed_chunks_after_its_file_has_failed` in `crates/protocol/src/transfer/tests.rs`, and the timed script `full_disks_delay_pushes`.
- **Costs.** On a full disk, the subscribed chunks cross the path between regions twice. For the design, see [eviction-and-holds.md](../eviction-and-holds.md).
