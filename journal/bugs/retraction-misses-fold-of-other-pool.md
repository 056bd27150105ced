# Retraction misses the fold of another pool

- **Found by** a review of the folds, which left an expected-failure test.
- **Symptom.** A retraction did not mark a base that was folded from a recipe fork, or from a later round with the same contribution. `--parent` did not know the fork's source.
- **Cause.** A fork of a pool without ancestors wrote no record, and a fold followed only the retractions of the pools that its contributions were copied from.
- **Fix.** Every fork records its source. A fold lists the contributions that no ancestor has retracted yet in `SetTransitiveAncestry`, which follows every ancestor's retractions.
- **Cost.** One record for each plain fork, and one record kind. Forks and folds of 3e43869e keep their meaning.
- **Test.** `test_a_retraction_reaches_the_fold_of_a_recipe_fork`, the two tests before it and the one after it in `python/tests/test_rounds.py`.
