# Two silent peers refused a pin or a promotion

- **Found by:** the fault scenario `slots-flapping`, which failed `documented-response` in 2 of 16 runs of seed 1.
- **Symptom:** A promotion of a set that no peer had merged was `refused`, although 3 other nodes were reachable.
- **Cause:** The node asked its peers one after another to confirm the model. If the first two were paused or cut off, they used up the whole timeout.
- **Fix:** The node first sends every peer a ping, and asks those that don't reply last. It repeats that after each peer that stays silent.
- **Test:** `mergemesh-faults run channel-silent-peers`.
- **Cost:** One more round trip for such a version, or 1 s if a peer is silent.
