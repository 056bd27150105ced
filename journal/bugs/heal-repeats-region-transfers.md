# A heal brought payloads into a region twice

- **Found by:** the fault scenario `region-traffic`.
- **Symptom:** With 2 regions of 4 nodes, 12 payloads of 2 MB entered the other region up to 2.00 times after a partition of 6 s. 5 of 8 seeds exceeded the limit of 1.5.
- **Cause:** The links outlast such a partition, so nodes queued the subscribed chunks of every upload on them. After the heal, the records could arrive
  before those connections resumed, and the region fetched each payload through other importers too.
- **Fix:** A node queues no unrequested chunk for a subscriber that has missed a heartbeat. It sends `CancelStripe`, so a subscriber that still gets
  the offer first requests the chunks at once. 16 seeds then gave 1.00 to 1.08.
- **Test:** `a_quiet_subscriber_gets_a_cancellation_after_the_offer_and_no_chunk`, `an_importer_requests_a_stripe_that_its_upstream_has_cancelled`, and the scenario.
- **Cost:** One more round trip for such an upload. The first 32 MiB of an upload that starts in the first 3 s of a short partition can still cross twice.
