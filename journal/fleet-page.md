# The fleet page

## Problem

The page showed health, but people could not finish a job there. It listed the last 10 pushes and versions, cut ids to 12
characters, replaced its elements at every refresh, and showed a hung node's data as current for 24 s.

## Decisions

The rejected options were not built, and nothing here was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Modules under the content security policy | `/page/{name}`, with a nonce that imports inherit | `'self'` would allow the files that users upload. Concatenation under one hash hides the imports, and a bundler adds Node.js to the build |
| Keeping the selection and the scroll position | Render the whole view, and patch the DOM by keys (`dom.js`) | Skipping refreshes during a selection shows old data. A library would have to be vendored for about 50 lines |
| A hung node | `/readyz` every second, with a timeout of 2 s | A short timeout on `/v1/fleet`, which takes 5 s on a healthy node if another is silent |
| A version's changes, and whether it is gone | `/log?details=true`: one replay of the segment, and one lookup for each changed contribution | `/diff` and `/manifest` for each row: 100 requests and replays for a page |
| Search | In the browser, over the existing listing | On the node, where each keystroke would decode every record under the state's lock. That needs an index, which becomes worthwhile when a listing is too large to load |
| Copying | The element has all 64 characters and is clipped; the button copies it as a selection | `navigator.clipboard`, which is absent with `--allow-plaintext-http` |

## Tests

A partition is a TCP relay that drops connections by their source address, so it needs no privileges. A pending payload is one that
is damaged on every node. A divergence comes from the `wrong-model` defect, for which `scripts/test` builds a second binary.
