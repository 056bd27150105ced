# A pull by digest got a false `version_gone`

**Found by** independent model-run tests of operations, and of the limits that the journal and the documents admit.

**How it showed.** After a fleet had grown from 3 nodes to 40, most pulls of earlier versions through new nodes failed, although the first 3 held the payloads.

**Cause and fix.** `is_blob_gone` had [the same mistake as writes](large-fleet-reports-retained-payloads-gone.md), and now uses the same search.

**Cost.** While a member is silent and not marked down yet, a pull of an evicted version gets `catching_up`.

**Tests.** Those of that bug, and the script `reachable_holder_is_not_found`.
