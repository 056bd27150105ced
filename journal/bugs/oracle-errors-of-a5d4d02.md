# Six seeds of `a5d4d02` failed by errors of the oracle

- **Found by:** the simulation, in 10,000 seeds from 160000000, and 10,000 from 161000000 with `--sharing`.
- **Test:** With these corrections, each seed passes on the code that it failed on.
- **Cost:** None in the product.

| Seed | Check | Cause | Correction |
|---|---|---|---|
| 161006487, 161008990 | `PendingCount` | Two attempts of one promotion differed in `resolved_heads`. The product unites them, so the loser is unpinned. The ledger kept one attempt. | The ledger unites them too. |
| 160004735 | `Availability` | A retraction invalidated a job between the request for its cancellation and its end. The oracle read the set only at the request, and so missed that the node was outpaced. | It reads the set again if the job finishes despite that request. |
| 161003090 | `Availability` | A promotion waited for a payload that was withheld until after its refusal. A retraction during the write removed that payload from the pool's files. | The payloads of the promoted version count as files of the write. |
| 160000412 | `CorrectResponse` | A partition separated a healthy quorum from every holder of the base, so `BaseUnavailable` was true. | That answer is also true if no holder has been reachable from the entry node throughout the write. |
