# Running downloads

A node remembers which token has a download of which version, in memory. That decides who may continue after a retraction, and keeps the model
between two requests. The 60 s start when the node finds the version retracted, replaced and unpinned, which it checks each second.

Only a response with weights gives that right, since a load from the client's cache sends HEAD requests too. A download is complete once the last byte of every weight file has been sent. It may then request only ranges, since the node cannot know what
has arrived. Readers that share a token count as one.

Older Hub clients resolve a name for each file. transformers sends a session id, which identifies a process. A shard belongs to the
process's load that has not yet passed it, since shards are requested in order. sentence-transformers sends no id, so its request is matched by token.
A load ends once the name has been resolved for each directory in `modules.json`, or each module's file has been requested by the name. Requests by
commit say nothing about a load: a cache omits them, and other readers send them.

An ambiguous request is refused, after which sentence-transformers uses the commit in its own cache, or fails. A load that was refused or aborted, or
that reads only the transformer, looks like a slow one for 60 s. So while pushes flow, one token's retries within that time can keep refusing each other.
A node refuses a shard of a load that it does not know, unless the name is a pin. It cannot refuse such a module, since a load may begin with that request.

Matching by token is therefore only the fallback. huggingface_hub keeps cookies, so the response to `modules.json` sets one, the transformer's requests
store their version in it, and any node serves the modules of that version. From release 1.0 on, threads share the cookie, so it must also agree with the node's loads.

An error for a module's name does not end the load: the client takes the module from the cached commit to which the name last resolved. So a node resolves
the name of a tokenizer file or a module to the load's commit without looking up the version, and only the request by commit can fail. The config and the
weights always get the current version, since they may start a new load in a thread that has the cookie of an aborted one. So does a tokenizer file
once the node knows of a retraction from the cookie's version.

| Rejected | Why |
|---|---|
| Patches from a retracted version for tokens that have pulled it | The node cannot know that the token still has it, and the bytes would stay on its disk for a day. A reader now [proves it](patches-from-any-node.md), within the 60 s |
| The commit in the names of shards | `snapshot_download` with `local_dir` would keep the shards of every version, and modules have fixed names |
| One version of `main` for each token | A new load would miss an acknowledged push or retraction |
| Forgetting the loads after a refusal | One of them may still run, and would get the modules of a later version |
| Matching a module by its connection | A proxy shares connections among clients |
| The cookie's version for the config and the weights too | After an aborted load, the thread's later loads would miss a retraction |
| Refusing names for pools with several files | It breaks programs that work |
