# A Hub download by commit kept an earlier version

- **Found by** an independent model-run test of the clients.
- **Symptom.** After a 503 or a 401, `snapshot_download` succeeded with the old files of its `local_dir`. Behind a load balancer it mixed the shards of two versions, and older clients returned a snapshot without weights.
- **Cause.** Errors of `/tree/COMMIT`, `/revision/COMMIT` and a file's `HEAD` lacked `RevisionNotFound`, the only error after which clients use no local files.
- **Fix.** Every request for which a client has that fallback gets it.
- **Cost.** This undoes [the retries of downloads by commit](hub-download-by-commit-is-not-retried.md): a node cannot see whether the client has a file to fall back to. No node can prevent [the fallback after a lost connection](interrupted-hub-snapshot-lacks-weights.md).
- **Test.** `a_refused_download_by_commit_prevents_the_use_of_local_files` in the system tests, `hub_download_by_commit_keeps_retracted_directory` and `balanced_hub_download_by_commit_mixes_shards`.
