# A channel took over a pin's name

- **Found by:** an independent model-run test of the core.
- **Symptom:** One side of a partition pinned `paper`, and the other created a channel `paper`. After the heal, the name gave the channel's
  model.
- **Cause:** `resolve_name` preferred the channel.
- **Fix:** Reads and writes resolve a name with `find_named_digest`, which gives `conflict` while it has several versions.
- **Test:** `testing/cases/bugs/channel_shadows_pin.py`.
- **Cost:** Such a channel cannot be read by its name until an admin removes the pin.
