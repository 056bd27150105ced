# `pool create` accepted a base that was damaged in transit

- **Found by:** an independent model-run test of inputs.
- **Symptom:** One flipped bit stayed in the pool's base, and the command succeeded.
- **Cause:** The uploads of a base and of config files had no hash.
- **Fix:** The client sends each file's hash as `X-Body-Hash`. The node ends a body with another hash with `refused`, which the client retries.
- **Cost:** The client reads the file twice, and the node hashes it once more. Release 3e43869e ignores the header.
- **Test:** `a_body_with_another_hash_is_refused`; the script `pool_create_accepts_damaged_upload`.
