# A wait just after a union omitted the other fleet

- **Found by:** an independent model-run test of fleet operations.
- **Cause:** `fleet unite` returned once its record was saved, before the next dial had linked the fleets.
- **Fix:** It returns once a refused peer is a member, and so is every node that answers a query. It fails after 20 s otherwise.
- **Limit:** A retry finds no refused peer, so it does not wait. Other nodes learn the members by gossip, slightly later.
