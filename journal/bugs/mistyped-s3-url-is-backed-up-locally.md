# A mistyped S3 URL was a local directory

- **Found by:** an independent model-run test of the user guides.
- **Symptom:** `backup create s3:/bucket/fleet` exited with 0. The keys of a prefix with `~` or non-ASCII characters were also percent-encoded.
- **Cause:** Only `://` marked a URL, and the library encodes a path that is converted from a string.
- **Fix:** A location that starts with `s3:`, or with a scheme and a slash, is refused unless it is an `s3://` URL. A prefix is literal, unless its encoded form has a backup.
- **Test:** `refuses_a_mistyped_url_and_accepts_a_directory_with_a_colon` in `crates/cli`, and the system test for S3.
- **Cost:** None.
