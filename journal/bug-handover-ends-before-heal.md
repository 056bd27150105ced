# A handover ignored the members that were marked down

- **Found by:** an independent model-run test of fleet operations.
- **Symptom:** Three replicas exited after 0.1 s with the only copies of a push, 2 s before their partition healed.
- **Fix:** While an item has no copy, the node keeps dialing the members that were down or linked at the signal, and have neither reported nor announced a shutdown.
- **Rejected:** Awaiting every member without an announcement. In a whole fleet's stop, announcements can be lost.
- **Cost:** A whole fleet with a crashed member takes 26 s to stop.
- **Not covered, by reasoning:** A signal between the timeout of the links and the marks, about 7 to 16 s into a partition.
