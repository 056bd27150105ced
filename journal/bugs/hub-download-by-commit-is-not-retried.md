# Hub download by commit is not retried

- **Found by** an independent model-run review of recent fixes.
- **Symptom.** `hf_hub_download(revision=COMMIT)` failed immediately at a node that was catching up.
- **Cause.** Every `HEAD` request by commit counted as a redirect's target, and clients never retry `RevisionNotFound`.
- **Fix.** A query marks the redirect. An unmarked request of huggingface_hub 2.9 or later keeps its error. A marker in the path was rejected, since older nodes would refuse it during an upgrade.
- **Cost.** Releases 0.26 and 0.36 drop the query, so every client before 2.9 still gets `RevisionNotFound`.
- **Undone,** since the client then [kept the files of an earlier version](hub-download-by-commit-keeps-retracted-directory.md).
- **Rejected.** The node could hold the request until it has caught up. A client whose timeout ends first would keep its earlier files too, and the request does not tell that timeout.
- **Test.** `hub_download_by_commit_is_not_retried`, which is expected to fail.
