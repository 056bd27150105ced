# A streamed factor makes an adapter's push time out (open)

- **Found by:** an independent model-run test of [the shares of memory](../memory-shares.md), which caused it.
- **Symptom:** At `--memory-limit 128`, an adapter of rank 256 with 18,944 columns takes 73 to 111 s of each node's CPU instead of 6. Its push can get `outcome_unknown`. The bytes are right.
- **Cause:** `stream_product` decodes the whole right factor again for each 65,536 elements.
- **Why the fix that caused it stays:** Before, such adapters aborted a node whose limit was enforced, at every start.
- **Possible fixes, none built:** A larger pass gains nothing, since readers ask for one chunk of 65,536 elements. A cache of product rows would thrash when a merge reads many adapters in turn.
  A temporary file with the decoded factor needs the node's data directory and its accounting of disk space, which the codec lacks.
- **Test:** The script of this name, an expected failure.
