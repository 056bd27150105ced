# A follower ignored a new root in its CA file

- **Found by** an independent model-run test of the manual.
- **Symptom.** After a rotation of the certificate authority it retried `UnknownIssuer` without end, and kept a retracted contribution.
- **Cause.** The client read its roots once.
- **Fix.** A certificate error makes the client read `--ca-file`, or the system's roots, again.
- **Cost.** Each such error also discards the idle connections.
- **Test.** `follower_ignores_updated_ca_file`.
