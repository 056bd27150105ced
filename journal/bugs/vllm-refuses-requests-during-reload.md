# vLLM refused requests throughout a reload

- **Found by** an independent model-run design review.
- **Symptom.** By its manual, vLLM answers 503 from `/pause?mode=wait` until `/resume`, so for the drain and the whole load.
- **Cause.** The hook paused only with `wait`.
- **Fix.** After the drain it pauses again with `keep`. In the source of vLLM 0.36, `EngineCoreProc.pause_generation` then queues new requests. After a failed load it returns to `wait`. The real server was not run.
- **Cost.** Requests are still refused during the drain. Only `keep` from the start avoids that, and it finishes the running responses with another version than they began with.
- **Test.** `test_vllm_finishes_its_requests_and_queues_new_ones_during_the_load` in `python/tests/test_reload_hooks.py`. `test_vllm_refuses_no_request_during_a_reload` shows the drain, and is expected to fail.
