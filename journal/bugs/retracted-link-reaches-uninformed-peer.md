# A retracted link reaches a peer that lacks the retraction (open)

- **Found by:** [An independent model-run review](../review-of-replaced-checks-for-wire-7.md), whose stricter check failed seed 981300015 at 750036d0.
- **Symptom:** A node keeps a retracted payload as the link of a live one. A peer that has received neither the retraction nor that successor asks for the payload, gets it, and serves it until the retraction arrives.
- **Cause:** A request does not say why the peer needs the payload, and the sender decides by its own files. Promise 35 states that rule. A peer that has the retraction asks only for a needed dependent.
- **Test:** The expected failure `a_peer_without_the_retraction_and_the_dependent_gets_no_retracted_link`.

These fixes were examined in the code, and none was built:

| Option | Problem |
|---|---|
| A request names the dependent | The previous release does not, so its nodes would lose the successor of a damaged link, or keep today's behavior. Announcements, subscriptions and chunk requests would all need the name |
| Send only to a peer that has asked for the dependent | The two requests have separate timers, so the repair of a link would wait up to 16 s, of the 20 s after which its successor counts as unavailable |
| Send only to a peer whose records are synchronized since the retraction | A replica that misses records could not store a chained push |

The first two risk a live push to withhold bytes from a node that may still serve them, and that gets them from any other peer without the retraction.
