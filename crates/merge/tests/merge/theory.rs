//! Produces each counterexample in `docs/internals/merge-theory.md`.

use std::collections::BTreeSet;

use mergemesh_merge::Strategy::{self, Average, DareLinear, DareTies, TaskArithmetic, Ties};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::fixture::{TestSet, build_vector};

type Delta = [f32; 2];

/// The draws of a generator with a fixed seed, which restarts for each merge. They are consumed in
/// argument order: the left argument keeps element 0, and the right one keeps element 1.
const IS_KEPT: [bool; 4] = [true, false, false, true];

/// Merges two deltas the conventional way: in f32, with equal weights and density 0.25.
fn merge_pair(strategy: Strategy, left: Delta, right: Delta) -> Delta {
    let mut draws = IS_KEPT.into_iter();
    let [left, right] = [left, right].map(|delta| match strategy {
        Average | TaskArithmetic => delta,
        Ties if delta[0].abs() >= delta[1].abs() => [delta[0], 0.0],
        Ties => [0.0, delta[1]],
        DareLinear | DareTies => {
            delta.map(|value| if draws.next().unwrap() { value / 0.25 } else { 0.0 })
        }
    });
    [0, 1].map(|index| {
        let (terms, sum) = ([left[index], right[index]], left[index] + right[index]);
        let agreeing =
            terms.into_iter().filter(|&term| if sum >= 0.0 { term > 0.0 } else { term < 0.0 });
        match strategy {
            TaskArithmetic => sum,
            Average | DareLinear => sum / 2.0,
            Ties => agreeing.clone().sum::<f32>() / agreeing.count().max(1) as f32,
            DareTies => agreeing.sum::<f32>() / 2.0,
        }
    })
}

fn merge_both_groupings(strategy: Strategy, [a, b, c]: [Delta; 3]) -> [Delta; 2] {
    let merge = |left, right| merge_pair(strategy, left, right);
    [merge(merge(a, b), c), merge(a, merge(b, c))]
}

#[test]
fn only_randomized_drop_is_not_commutative() {
    for strategy in [DareLinear, DareTies] {
        assert_eq!(merge_pair(strategy, [1.0, 2.0], [3.0, 4.0]), [2.0, 8.0]);
        assert_eq!(merge_pair(strategy, [3.0, 4.0], [1.0, 2.0]), [6.0, 4.0]);
    }
    let rng = &mut StdRng::seed_from_u64(1);
    for strategy in [Average, TaskArithmetic, Ties] {
        for _ in 0..1000 {
            let [a, b] = rng.random::<[Delta; 2]>().map(|delta| delta.map(|value| value - 0.5));
            assert_eq!(merge_pair(strategy, a, b), merge_pair(strategy, b, a));
        }
    }
}

#[test]
fn no_strategy_is_associative() {
    let sparse = [[4.0, 0.0], [0.0, 0.0], [0.0, 0.0]];
    assert_eq!(merge_both_groupings(Average, sparse), [[1.0, 0.0], [2.0, 0.0]]);
    let absorbing = [[1.0, 0.0], [1e8, 0.0], [-1e8, 0.0]];
    assert_eq!(merge_both_groupings(TaskArithmetic, absorbing), [[0.0, 0.0], [1.0, 0.0]]);
    let conflicting = [[3.0, 0.0], [5.0, 0.0], [-5.0, 0.0]];
    assert_eq!(merge_both_groupings(Ties, conflicting), [[-5.0, 0.0], [4.0, 0.0]]);
    for strategy in [DareLinear, DareTies] {
        assert_eq!(merge_both_groupings(strategy, [[1.0; 2]; 3]), [[4.0, 2.0], [2.0, 4.0]]);
    }
}

#[test]
fn only_average_is_idempotent_and_a_duplicate_still_shifts_it() {
    let delta = [1.0, 2.0];
    assert_eq!(merge_pair(Average, delta, delta), delta);
    assert_eq!(merge_pair(Ties, delta, delta), [0.0, 2.0]);
    for strategy in [TaskArithmetic, DareLinear, DareTies] {
        assert_eq!(merge_pair(strategy, delta, delta), [2.0, 4.0]);
    }
    let merged = merge_pair(Average, [0.0, 0.0], [4.0, 0.0]);
    assert_eq!([merged, merge_pair(Average, merged, [4.0, 0.0])], [[2.0, 0.0], [3.0, 0.0]]);
}

#[test]
fn a_set_gives_one_model_for_every_delivery_order_and_duplicate() {
    let rng = &mut StdRng::seed_from_u64(2);
    for strategy in Strategy::ALL {
        let mut set = TestSet::new(&format!("{strategy} density=0.25"), build_vector(&[0.5; 64]));
        for value in [1.0, 1e8, -1e8, 3.0, 5.0, -5.0] {
            set.add_delta(build_vector(&[value; 64]), 1.0);
        }
        let (contributions, expected) = (set.contributions.clone(), set.merge_checked(1));
        for copy_count in 1..10 {
            let mut deliveries = contributions.repeat(copy_count);
            deliveries.shuffle(rng);
            let mut observed_ids = BTreeSet::new();
            deliveries.retain(|contribution| observed_ids.insert(contribution.contribution_id));
            set.contributions = deliveries;
            assert_eq!(set.run_merge(copy_count).unwrap(), expected, "{strategy}");
        }
    }
}
