# An embedder loses its modules after one failed request

- **Found by:** an independent model-run test of the Hub protocol.
- **Symptom:** sentence-transformers 3.3 loaded a model without its Dense module if a starting node got the request for `modules.json`.
- **Cause:** The library catches every exception of that request, and takes it for an absent file. So no status or error code can fail the load.
- **Fix:** The error sets a cookie, for which every node refuses the following requests of `transformers`. The file's next answer deletes it.
- **Cost:** That process cannot load the pool for up to 60 s, unless it repeats the sentence-transformers load.
- **Test:** `a_failed_request_for_the_module_list_fails_the_load_on_every_node`, and `hub_embedder_loses_modules` with the real library.
- **Open:** A failed connection or a load balancer's own error sets no cookie. transformers 4 ignores errors for `generation_config.json`, which is the last request of its load, so nothing is left to refuse: `hub_load_omits_generation_config`, which is expected to fail.
