# Promote without empty list ships latest

- **Found by** an independent model-run test of the workflows.
- **Symptom.** `promote(pool, name, without=[])` moved the channel to `latest`.
- **Cause.** An empty list dropped the flag, and with it the flag's default version. In `pull`, an empty `with_`, `without`, `weights` or `recipe` likewise let a lockfile select the version.
- **Fix.** These arguments default to `None`. With an empty list, `promote` starts from the channel's own version. `pull` refuses the ambiguous case, since the other reading would replace the lockfile.
- **Test.** `test_promote_without_an_empty_list_adds_no_later_push`, `test_an_empty_collection_does_not_select_the_version_of_a_lockfile`.
- **Cost.** A caller that passed an empty collection for an absent argument must pass `None`.
