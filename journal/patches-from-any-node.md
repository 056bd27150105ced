# Patches from any node, and after a retraction

## Problem

A node had patches only from the versions that were pulled from it, so a failover or a load balancer cost the whole model. So did every retraction. In a run of
`storm-1gb` with 25 retractions, four nodes also aborted 17 running patches, since a retraction deleted their files at once. The followers' p99 was 20.6 s.

## A version that was pulled elsewhere

| Option | Outcome |
|---|---|
| Every node encodes every version | Work on a thousand nodes without a reader, and a node skips versions that another one publishes |
| Ask the peer that has the patch | A new message, and the usual case is that this peer has died |
| Derive the reader's version from its manifest | Chosen. The reader names its digest. It costs a merge and a model file, so the reader waits at most 15 s, and no payload is fetched |
| After such a request, encode each publication while the pool has readers | Chosen too. Otherwise a load balancer would cause a derivation for each version |

## A version that is gone

A patch and its target give the reference, and the model hash is public. So a reader must hash its whole model with the node's nonce. One nonce serves all readers of a
version, so the node hashes once. A reader could pass its proof on, but it could as well pass on the model.

The node keeps only the last gone head, and finds other gone models only while its cache has them. Keeping each for 60 s would hold many models in a storm of retractions.
A node does not derive a gone version, since it may send a retracted payload to nobody and is deleting it.

A running response now keeps its patches for those 60 s, as one with the whole model does. No new request gets them.
