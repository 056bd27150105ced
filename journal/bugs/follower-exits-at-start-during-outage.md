# Follower exits at start during outage

- **Found by** an independent model-run test of the clients.
- **Symptom.** A follower that started during an outage exited after `--retry-timeout`.
- **Cause.** Its first requests, for the pool's address and description, were outside its retry loop.
- **Fix.** They are repeated after every transient error.
- **Test.** `starts_during_an_outage`.
- **Cost.** A follower with a [wrong `--url`](python-follow-hangs-on-wrong-url.md) prints warnings instead of exiting, if its output has a model.
