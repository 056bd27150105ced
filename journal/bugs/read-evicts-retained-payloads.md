# A read evicts retained payloads

- **Found by:** an independent model-run test of storage.
- **Symptom:** Four pulls of old versions replaced a node's four latest retained payloads by the four oldest.
- **Cause:** A payload that a read had fetched started a new period, and so was the last to be evicted for the share.
- **Fix:** Such a payload, and each link that came with it, has the lowest rank. While a read holds it, it counts as already evicted. A further removal of it, or a pin, gives it an ordinary rank.
- **Cost:** The rank is not stored. After a restart, such a payload is ordinary, which matters only if it was within the share until then, or a read was running.
- **Test:** `a_payload_that_a_read_has_brought_displaces_none_and_goes_first`.
