# `PushCallback(parent="base")` erased the previous round

- **Found by** an independent model-run test of the clients.
- **Symptom.** A job loaded its checkpoint of round 1, or the unmarked base of round 1, and trained for round 2. That pool then served none of another team's folded contribution.
- **Cause.** The callback ignored a mark that the pool itself did not know, also an ancestor's, and compared the weights with no earlier base. Its digest then overrode the checks of `push`.
- **Fix.** It resolves the mark among the ancestors too. If an ancestor has another base, weights that differ from the pool's base need that base's mark, which the callback writes, or a digest.
  A first attempt compared them with each ancestor's base, which missed an unmarked checkpoint.
- **Cost.** In a later round, a Hub load that was changed or trained without the callback needs the digest. As in `push`, `base` remains a declaration for weights that cannot be read.
- **Test.** `test_the_base_of_a_later_round_is_no_parent_of_an_earlier_model` in `python/tests/test_training_restarts.py`.
- **See also** [weights under a fresh mark](callback-trusts-base-under-fresh-mark.md).
