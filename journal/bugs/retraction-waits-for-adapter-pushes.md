# A retraction waited for a burst of pushes

**Found by** an independent model-run test of the limits that the documents admit.

**How it showed.** After 10 pushes of large adapters, a retraction was served after 7 to 10 s instead of 0.3 s.

**Cause.** Every job had the whole ready set, so the retraction's job also scanned and added those adapters.

**Fix.** If 2 or more additions are ready, a job first removes the retracted contributions from the published set. That is the version that the node
would have published if the retraction had arrived first. Such jobs defer other writes for a bounded time, so a stream of retractions starves none.

**Tests.** `publish::tests::retraction_jobs`.

**Cost.** One more version, and the deferred writes wait for its merge. The fix caused [one bug](late-retraction-undoes-burst.md) and
[a weaker check](retractions-defer-pushes-too-long.md), and missed [replaced contributions](replaced-retraction-waits-for-pushes.md).
