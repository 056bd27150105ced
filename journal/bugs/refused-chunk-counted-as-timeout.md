# A node stayed unready while it asked a peer for evicted payloads

**Found by** the simulation, with seed 86002327 on 61ef6cc.

**How it showed.** A restarted node was still `Recovering` 60 s after the last fault. Every 8 s it asked one peer for a retained payload, which that peer had
announced and since evicted.

**Cause.** The peer answered that it lacked the payload, but the request stayed in the link's window until its timeout. That doubled up to 8 s, and the other
transfers counted as queued meanwhile.

**Fix.** An announcement withdraws the link's requests for the chunks that it lacks, without a timeout.

**Tests.** `a_peer_that_has_evicted_many_announced_blobs_is_asked_for_all_without_a_timeout`.

**Cost.** None.
