# Team resubmits ambiguous checkpoint

- **Found by** an independent model-run test of the clients.
- **Symptom.** With `--resubmit`, a team brought back a checkpoint that an admin had retracted.
- **Cause.** Of an input's two possible deltas, the client looked up the next revision, which never exists.
- **Fix.** It looks up revision 0.
- **Test.** The script `team_resubmits_ambiguous_checkpoint`.
- **Cost.** None.
