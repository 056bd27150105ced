# A backup dropped the replaced payloads of pins and channels

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `backup create` from a node that was still fetching exited with 0, and deleted those payloads from the location. A rollback in the restored fleet gave `version_gone`.
- **Cause:** Only a pin's manifest names them, and the command read none, so it took them for optional.
- **Fix:** It reads the manifests, and asks `PermanentBlobs`, which uses the collector's `PinIndex`. It takes those payloads from the previous backup, or waits for them.
- **Test:** System test `the_replaced_payloads_of_pins_and_channels_are_awaited_or_kept`.
- **Cost:** A payload of a pin or of a channel's current version that every node and the backup have lost fails `create`, until it is pushed again or its version is unpinned or replaced.
