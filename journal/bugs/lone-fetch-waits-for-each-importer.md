# A node that fetched alone from another region got a few chunks every 8 s

- **Found by:** The simulation: seeds 143007861 on `437b604`, 150001018 on `a0200b5`, 84000752 on `bd144c4`, and 95041280 just before `868a1e3`.
- **Symptom:** A restarted node that copied retained payloads was not ready within 60 s. One that refetched a payload published nothing for 34 s.
- **Cause:** The importers of a stripe fetch only what they need themselves, so the node had to take every stripe over. It counted the chunks of its own takeovers as progress of the importers. Each takeover thus restarted the timeout of all other stripes and blobs.
- **Fix:** Once a stripe of a blob without an offer has timed out at a running importer, that blob's chunks postpone no takeover. Importing retained blobs directly was rejected, since each node of a new region would import all of them.
- **Test:** `a_node_that_fetches_alone_waits_for_the_importers_once`.
- **Cost:** Such a node still waits up to 8 s and the backup delays for the blobs that it fetches together. After a stall of its importers, a region may import some chunks twice.
