# A brief limit on threads stopped rebases until a restart

- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** After 10 s with room for only one more thread, a node kept retracted links, also those of later retractions. A pin of a large model stayed "still fetching".
- **Cause:** `scope.spawn` panicked in the encoder and in the copy of a model, and the worker then sent no result for its effect.
- **Fix:** Those loops use the threads that they get, or the calling one, and a shared merge without a thread fails and is repeated. The work of each
  storage effect and of each merge runs in `run_effect`, which turns a panic into the effect's ordinary failure. A panic of the bulk lane closes its link.
  A panic of the record log's thread ends the process, as one under the state's lock does, since only a start reads the log again.
- **Tests:** `an_effect_whose_worker_panics_yields_one_failure`, the script of this name, and `thread_limit_blocks_pin_until_restart`.
- **Cost:** None.
