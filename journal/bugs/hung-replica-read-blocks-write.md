# A replica's hung decoder blocked a write

- **Found by:** An independent model-run test of the limits that the journal and the documents admit.
- **Symptom:** The push of an adapter got no answer in 100 s.
- **Cause:** A file in the decode queue counted as progress for 10 minutes, whether or not the queue advanced.
- **Fix:** The replica reports progress only while a decoding has ended within 30 s, plus its largest payload at 10 MB/s. The script's write is refused after 61 s.
- **Test:** `a_decoding_that_does_not_end_stops_counting_as_progress` in `crates/protocol/src/transfer/tests/slow_paths.rs`, and `testing/cases/bugs/hung_replica_read_blocks_write.py`.
- **Cost:** A write whose only possible replica spends over a minute on decoding its own clients' uploads is refused, and must be retried.
