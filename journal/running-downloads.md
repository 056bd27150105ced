# Running downloads

A node remembers which token has a download of which version, in memory. That decides who may continue after a retraction, and keeps the model
between two requests. The 60 s start when the node finds the version retracted, replaced and unpinned, which it checks each second.

A download is complete once the last byte of every weight file has been sent. It may then request only ranges, since the node cannot know what
has arrived. Readers that share a token count as one.

Older Hub clients resolve a name for each file. transformers sends a session id, so its loads are told apart exactly. sentence-transformers sends
none, so its request is matched by token, and refused if that is ambiguous. After a refusal it uses the commit in its own cache, or fails.
A node refuses a shard of a load that it does not know, unless the name is a pin. It cannot refuse such a module, since a load may begin with that
request, and two nodes cannot know that each has seen the start of one load. So these clients need a commit behind a load balancer.

| Rejected | Why |
|---|---|
| Patches from a retracted version for tokens that have pulled it | The node cannot know that the token still has it, and the bytes would stay on its disk for a day |
| The commit in the names of shards | `snapshot_download` with `local_dir` would keep the shards of every version, and modules have fixed names |
| One version of `main` for each token | A new load would miss an acknowledged push or retraction |
| Refusing names for pools with several files | It breaks programs that work |
