# A handover ignored the members that were marked down

- **Found by:** an independent model-run test of fleet operations.
- **Symptom:** Three replicas exited after 0.1 s with the only copies of a push, 2 s before their partition healed.
- **Fix:** While an item has no copy, the node keeps dialing the members that were linked, down or being dialed at the signal, or leave a dial unanswered for 1 s, unless they are stopping or refuse copies.
- **Rejected:** Awaiting every member without an announcement. In a whole fleet's stop, announcements can be lost.
- **Cost:** A whole fleet with a crashed member takes 26 s to stop.
- **The first fix was too narrow:** It awaited only members that were down or linked, and had never reported. Simulations then lost a push with a signal 7 s into a partition, between the timeout of the links and the marks, and with a partition that started during the handover.
