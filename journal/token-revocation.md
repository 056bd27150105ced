# Revoking tokens without a leader

## Problem

Tokens are signed, and any node verifies them alone. A leaked token was valid for as long as the cluster key,
and changing that key stops the whole fleet.

## Options

These were compared by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| Short lifetimes only | Needs an online issuer, which is a coordinator. Kept as a bound: 90 days by default |
| A list in each node's settings | Not acknowledged, and lost with a replaced node |
| A record, written like a retraction | Chosen. It reuses the two phases and gossip. The state is a set of ids and of (team, time) pairs, so order does not matter |

## Details that needed a decision

- A restarted node cannot tell whether its disk is old, so it may have lost a revocation. Until it has caught up,
  [a token gets only what is public](bugs/starting-node-accepts-revoked-token.md).
- With `iat` in whole seconds, `token revoke --team` followed at once by `token create` either revokes the new
  token or spares one from the same second. `iat` has milliseconds.
- The client chooses `issued_before`. If the node did, a retry would revoke the replacement token.
- Checking only at the start of a request would leave event streams open forever. The authentication layer wraps
  every streaming body, so a new route needs no code for it.
