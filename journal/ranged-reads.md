# Ranges and redirects of a name

## Ranges

`HfFileSystem` and the tokio API of `hf-hub` 0.4 request each range by the name, without `If-Range`. All versions have one size, so they
got a valid file with tensors of two versions (`ranged_hub_read_mixes_versions`). `curl -C -` sends the same request to the native routes.

| Option | Result |
|---|---|
| Remember the version of a token's or an address's first range | Not built: readers share tokens and addresses, ranges run in parallel, and a load balancer spreads them over nodes |
| A cookie | Not built: `hf-hub` keeps none, and one session reads several versions |
| Serve the range if the name has not moved lately | Not built: a download resumes after any time, and nodes differ |
| Answer 200 with the whole file | Not built: by their sources, both clients take that body for the range |
| Refuse a range after byte 0 unless the request identifies the file (chosen) | Needs no state. Those clients need a commit even for a pool that never changes |

A pin is refused too, since its name can be pinned again, as can its pool's be created again. So is the base of a pool that is addressed only by its name.
Config and tokenizer files are the same in every version, and stay readable. A range from byte 0 is served: it is the size probe of the
Rust and JavaScript clients, and how `get_safetensors_metadata` reads a header of up to 100 kB.

`hf-hub` reports only an error's status and URL. So the refusal is a redirect to a URL that has the commit, and always fails.

A limit remains. `hf-hub` and `downloadFileToCacheDir` take their cache's key from one request and the whole file from another, and nothing
in the second identifies the first.

## Path prefixes

A `Location` without the proxy's prefix gave a 404, after which `huggingface_hub` loaded its cache (`hub_redirect_drops_path_prefix`).

The first guess was a relative reference for every client. But `huggingface_hub` 0.26 and 1.0 and the blocking API of `hf-hub` 0.4 replace their URL's path with
the reference, which would break them even without a proxy. So only clients that are known to resolve it get one. The others get a path with `X-Forwarded-Prefix`.
The fleet page already used relative URLs.
