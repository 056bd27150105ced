# Event streams exhaust a node's memory (open)

- **Found by:** an independent model-run test of the limits.
- **Symptom:** With 20,000 contributions each stream keeps about 1 MiB. A node with 512 MiB aborts at about 400 of the permitted 1,024 streams.
- **Cause:** `Subscription::new` builds the whole first event for each stream, and `ReaderSubscription::last` keeps it. `limit_response_memory` does not count streams.
- **Possible fix:** Share that event between streams, or charge it to the team's budget.
- **Test:** `event_streams_exhaust_memory`, an expected failure.
