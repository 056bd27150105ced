# Pull replaces offline merge

- **Found by** an independent model-run test of the clients.
- **Symptom.** `pull` replaced the output of `merge` in a directory, and kept it only under a hidden name.
- **Cause.** That file has the same header as the unlisted weights of an earlier release's `pull`.
- **Fix.** `merge` lists its output in the inventory with a hash that no file has.
- **Test.** `pull_refuses_a_directory_with_the_output_of_an_offline_merge`.
- **Cost.** A hidden file beside `model.safetensors`. The output of an earlier release's `merge`, or a copy without the inventory, cannot be told from pulled weights, so it is still replaced and kept as a hard link.
