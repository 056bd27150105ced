# An upgraded fleet without records finalized itself, or split

- **Found by:** an independent model-run test of fleet operations.
- **Cause 1:** A fleet counted as new if no member currently ran the previous release.
- **Fix 1:** The fact is kept: in the file `upgraded`, and in the hello for nodes that join later. A record would have made empty nodes nonempty.
- **Cause 2:** An unfinalized fleet is identified by its oldest records, and two concurrent first writes share none.
- **Fix 2:** Its hello also lists its 8 lowest node ids, and a peer that knows them all admits it. Admitting any known member was rejected, since nodes that met while empty may join two fleets.
- **Limit:** If both sides gain a node with such an id during the partition, they need `fleet finalize` and `fleet unite`.
