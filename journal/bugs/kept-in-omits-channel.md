# A retraction's result omitted a pin and a channel

- **Found by:** An independent model-run test of earlier leads.
- **Symptom:** At a node with slow fsyncs, `kept_in` was empty, although an acknowledged pin and channel had the contribution.
- **Cause:** The result was read from the entry node's records. A team's retraction waited for one replica's records, and for none if the entry node was a replica.
- **Fix:** Both retractions wait for the records of every linked replica. A node with a full disk answers from the records that it has, since it must still take retractions.
- **Test:** `testing/cases/bugs/kept_in_omits_channel.py`.
- **Cost:** One more refresh, which runs during the write. A replica that was not linked before adds a round trip.
