use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use mergemesh_types::Hash;

use super::{
    tuning::{
        ABSTENTION_DURATION, FETCH_TIMEOUT, MIN_LATE_DELAY, OPEN_TIMEOUT, SAMPLE_COUNT,
        STALL_TIMEOUT, SUSPECT_DURATIONS,
    },
    *,
};
use crate::Identity;

const MODEL_SIZE: u64 = 1 << 30;
const TICK: Duration = Duration::from_millis(50);

fn create_fleet(region_sizes: &[usize]) -> Vec<Identity> {
    let regions = region_sizes.iter().enumerate();
    let regions = regions.flat_map(|(region, &size)| std::iter::repeat_n(region, size));
    let create_identity = |(index, region): (usize, usize)| Identity {
        node_id: Hash::hash_bytes(&index.to_le_bytes()),
        address: format!("host{index}:1").into(),
        region: format!("region{region}").into(),
    };
    regions.enumerate().map(create_identity).collect()
}

fn list_cells(fleet: &[Identity], model_size: u64) -> BTreeSet<Vec<Arc<str>>> {
    let list_addresses = |own| {
        let cell = Cell::new(own, fleet.iter(), model_size);
        assert_eq!(&cell.get_members()[cell.get_own_index()], own);
        cell.get_members().iter().map(|member| member.address.clone()).collect()
    };
    fleet.iter().map(list_addresses).collect()
}

#[test]
fn cells_partition_the_fleet_and_stay_within_large_regions() {
    let cases: [(&[usize], &[usize]); 5] = [
        (&[3], &[3]),
        (&[16, 12, 8, 4], &[16, 24]),
        (&[13, 10, 6, 3], &[16, 16]),
        (&[40, 20, 2], &[20, 20, 22]),
        (&[63, 64], &[16, 16, 16, 16, 31, 32]),
    ];
    for (region_sizes, expected) in cases {
        let mut sizes: Vec<_> =
            list_cells(&create_fleet(region_sizes), MODEL_SIZE).iter().map(Vec::len).collect();
        sizes.sort_unstable();
        assert_eq!(sizes, expected, "{region_sizes:?}");
    }
    let fleet = create_fleet(&[240, 180, 120, 60]);
    for own in &fleet {
        let cell = Cell::new(own, fleet.iter(), MODEL_SIZE);
        assert!(cell.get_members().iter().all(|member| member.region == own.region));
    }
}

#[test]
fn a_large_region_has_larger_cells_for_a_larger_model() {
    let cases: [(usize, u64, &[usize]); 6] = [
        (150, 4 * GB, &[18, 18, 19, 19, 19, 19, 19, 19]),
        (150, 8 * GB, &[37, 37, 38, 38]),
        (150, 16 * GB, &[75, 75]),
        (60, 16 * GB, &[60]),
        (127, 140 * GB, &[127]),
        (128, 140 * GB, &[64, 64]),
    ];
    for (region_size, model_size, expected) in cases {
        let cells = list_cells(&create_fleet(&[region_size]), model_size);
        let mut sizes = Vec::from_iter(cells.iter().map(Vec::len));
        sizes.sort_unstable();
        assert_eq!(sizes, expected, "{region_size} nodes, {model_size} bytes");
    }
}

#[test]
fn a_member_of_a_cell_of_75_owns_an_even_share_of_a_model_of_16_gb() {
    let (fleet, layout) = (create_fleet(&[150]), StripeLayout::new(16 * GB));
    let rankings = Cell::new(&fleet[0], fleet.iter(), 16 * GB).rank_members(layout.count_stripes());
    for member in 0..75 {
        let own_count = rankings.iter().filter(|ranking| ranking[..2].contains(&member)).count();
        let sent_count = rankings.iter().filter(|ranking| ranking[0] == member).count();
        assert!(own_count <= 26 && sent_count <= 13, "{own_count} stripes, {sent_count} sent");
    }
}

#[test]
fn a_large_cell_replaces_an_eighth_of_its_members_in_advance() {
    let mut behaviors = [Behavior::Correct; 31];
    behaviors[3..6].fill(Behavior::Busy);
    let run = run_merge(&behaviors, &BTreeSet::new());
    assert!(run.duration < MIN_LATE_DELAY, "{:?}", run.duration);
    let mut suspects = Suspects::default();
    suspects.record_outcome(run.duration, &run.outcome.unwrap());
    assert_eq!(suspects.get_addresses().len(), 3);
}

#[test]
fn a_node_id_is_in_a_cell_once() {
    let mut fleet = create_fleet(&[6]);
    (fleet[1].node_id, fleet[3].node_id) = (fleet[0].node_id, fleet[2].node_id);
    assert_eq!(Cell::new(&fleet[1], fleet.iter(), MODEL_SIZE).get_members().len(), 4);
}

#[test]
fn shares_are_even_and_a_lost_member_moves_few_stripes() {
    let fleet = create_fleet(&[20]);
    let list_stripes =
        |own, fleet: &[Identity]| Cell::new(own, fleet.iter(), MODEL_SIZE).list_own_stripes(256);
    let (mut total_count, mut moved_count) = (0, 0);
    for own in &fleet[1..] {
        let (before, after) = (list_stripes(own, &fleet), list_stripes(own, &fleet[1..]));
        assert!(after.len() <= 28, "{} stripes", after.len());
        total_count += after.len();
        moved_count += after.iter().filter(|stripe| !before.contains(stripe)).count();
    }
    assert_eq!(total_count, 512);
    assert!(moved_count < 64, "{moved_count} stripes moved");
}

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Correct,
    Refusing,
    /// Accepts the session, and then refuses its set.
    LacksPayload,
    Silent,
    /// Accepts the session, and never computes.
    Stalled,
    /// Like `Stalled`, and reports that it is busy.
    Busy,
    WrongBytes,
    /// Reports the right hash, and sends another stripe's patch.
    WrongPatch,
    /// Reports the right hash, and sends no patch.
    NoPatch,
}

struct Run {
    outcome: Option<ShareOutcome>,
    duration: Duration,
    computed_count: usize,
    fetched_count: usize,
    /// When the merge reported its refusal.
    refusal_time: Option<Duration>,
}

fn run_merge(behaviors: &[Behavior], suspects: &BTreeSet<Arc<str>>) -> Run {
    run_limited_merge(behaviors, suspects, 10 * STALL_TIMEOUT, Duration::ZERO)
}

/// Member 0 is the requester. Every reply takes one tick.
fn run_limited_merge(
    behaviors: &[Behavior],
    suspects: &BTreeSet<Arc<str>>,
    local_time: Duration,
    discarded_time: Duration,
) -> Run {
    let fleet = create_fleet(&[behaviors.len()]);
    let (cell, layout) =
        (Cell::new(&fleet[0], fleet.iter(), MODEL_SIZE), StripeLayout::new(MODEL_SIZE));
    let get_behavior = |member: usize| {
        behaviors[fleet.iter().position(|node| *node == cell.get_members()[member]).unwrap()]
    };
    let get_hash =
        |member: usize, is_wrong: bool| Hash([if is_wrong { member as u8 + 1 } else { 0 }; 32]);
    let mut merge = SharedMerge::new(&cell, layout, suspects, Duration::ZERO)
        .limit_wait(local_time, discarded_time);
    let (mut file, mut computed) = (vec![None; layout.count_stripes() as usize], BTreeSet::new());
    let mut run = Run {
        outcome: None,
        duration: Duration::ZERO,
        computed_count: 0,
        fetched_count: 0,
        refusal_time: None,
    };
    while run.outcome.is_none() && !merge.has_failed(run.duration) {
        assert!(run.duration < 10 * STALL_TIMEOUT, "the merge does not end");
        let mut replies = VecDeque::new();
        for (member, request) in merge.poll_requests(run.duration) {
            let behavior = get_behavior(member);
            match (request, behavior) {
                (StripeRequest::Close, _) | (_, Behavior::Silent) => {}
                (_, Behavior::LacksPayload) => replies
                    .extend([StripeReply::Accepted, StripeReply::Refused].map(|it| (member, it))),
                (_, Behavior::Refusing) => replies.push_back((member, StripeReply::Refused)),
                (_, Behavior::Stalled | Behavior::Busy) => {
                    replies.push_back((member, StripeReply::Accepted))
                }
                (StripeRequest::Compute(queries), _) => {
                    replies.push_back((member, StripeReply::Accepted));
                    let hash = get_hash(member, behavior == Behavior::WrongBytes);
                    for StripeQuery { stripe_index, needs_patch } in queries {
                        run.computed_count += usize::from(computed.insert((member, stripe_index)));
                        let has_patch = needs_patch && behavior != Behavior::NoPatch;
                        run.fetched_count += usize::from(has_patch);
                        let chunks = vec![vec![0; 1 << 19].into()];
                        let patch = Arc::new(StripePatch { chunks, ..StripePatch::default() });
                        let reply = match has_patch {
                            true => StripeReply::Patch { stripe_index, hash, patch },
                            false => StripeReply::Computed { stripe_index, hash },
                        };
                        replies.push_back((member, reply));
                    }
                }
                (request, _) => panic!("unexpected {request:?}"),
            }
        }
        let busy_members = (0..fleet.len()).filter(|&it| get_behavior(it) == Behavior::Busy);
        replies.extend(busy_members.map(|member| (member, StripeReply::Busy)));
        if merge.poll_refusal(run.duration) {
            run.refusal_time = Some(run.duration);
        }
        run.outcome = merge.get_outcome(run.duration);
        run.duration += TICK;
        for (member, reply) in replies {
            let is_needed = merge.handle_reply(run.duration, member, &reply);
            if let (StripeReply::Patch { stripe_index, .. }, true) = (reply, is_needed) {
                let is_wrong =
                    [Behavior::WrongBytes, Behavior::WrongPatch].contains(&get_behavior(member));
                file[stripe_index as usize] = Some(get_hash(member, is_wrong));
                merge.handle_applied_patch(stripe_index, file[stripe_index as usize]);
            }
        }
    }
    if let Some(outcome) = &run.outcome {
        assert!(file.iter().all(|hash| *hash == Some(get_hash(0, false))), "a stripe is wrong");
        assert_eq!(
            outcome.computed_size + outcome.received_size + outcome.fallback_size,
            MODEL_SIZE
        );
    }
    run
}

fn run_with_member(index: usize, behavior: Behavior, suspects: &BTreeSet<Arc<str>>) -> Run {
    let mut behaviors = [Behavior::Correct; 16];
    behaviors[index] = behavior;
    run_merge(&behaviors, suspects)
}

#[test]
fn two_members_compute_each_stripe_and_one_sends_it() {
    let run = run_with_member(0, Behavior::Correct, &BTreeSet::new());
    assert_eq!((run.computed_count, run.fetched_count), (128, 64));
    let expected = ShareOutcome {
        computed_size: MODEL_SIZE / 8,
        received_size: MODEL_SIZE / 8 * 7,
        suspect_limit: 2,
        ..ShareOutcome::default()
    };
    assert_eq!(run.outcome, Some(expected));
}

#[test]
fn other_members_replace_one_that_fails() {
    use Behavior::*;
    for behavior in [Refusing, Silent, Stalled, WrongBytes, WrongPatch, NoPatch] {
        for index in 1..16 {
            let run = run_with_member(index, behavior, &BTreeSet::new());
            let outcome = run.outcome.unwrap();
            assert!(outcome.fallback_size == 0 && run.duration < MIN_LATE_DELAY + 10 * TICK);
            let outvoted = (behavior == WrongBytes).then(|| format!("host{index}:1").into());
            assert_eq!(outcome.outvoted, BTreeSet::from_iter(outvoted));
        }
    }
}

#[test]
fn a_node_that_computes_wrong_bytes_takes_those_of_its_peers() {
    let outcome = run_with_member(0, Behavior::WrongBytes, &BTreeSet::new()).outcome.unwrap();
    assert_eq!(outcome.received_size, MODEL_SIZE);
    assert_eq!(outcome.outvoted, BTreeSet::from(["host0:1".into()]));
}

#[test]
fn a_late_member_delays_only_one_merge_and_is_trusted_again_once_it_answers() {
    let first = run_with_member(3, Behavior::Stalled, &BTreeSet::new());
    let suspects = first.outcome.unwrap().suspects;
    assert_eq!(suspects, BTreeSet::from(["host3:1".into()]));
    let second = run_with_member(3, Behavior::Stalled, &suspects);
    assert!(second.duration < first.duration / 3);
    assert_eq!(second.outcome.unwrap().suspects, suspects);
    assert!(run_with_member(3, Behavior::Correct, &suspects).outcome.unwrap().suspects.is_empty());
}

#[test]
fn a_node_computes_the_model_alone_if_no_peer_supplies_it() {
    use Behavior::*;
    for behavior in [Refusing, Silent, Stalled, WrongBytes, WrongPatch, NoPatch] {
        let mut behaviors = [behavior; 16];
        behaviors[0] = Correct;
        let outcome = run_merge(&behaviors, &BTreeSet::new()).outcome.unwrap();
        assert_eq!(outcome.received_size, 0);
    }
}

#[test]
fn fails_if_its_own_stripes_are_unusable_too() {
    assert!(run_merge(&[Behavior::WrongPatch; 16], &BTreeSet::new()).outcome.is_none());
    assert!(run_with_member(0, Behavior::Refusing, &BTreeSet::new()).outcome.is_none());
}

const GB: u64 = 1_000_000_000;
/// A BF16 model whose sums fit in memory.
const RESIDENT_SIZE: MergeSize = MergeSize {
    model_size: GB,
    element_count: GB / 2,
    update_work: 15 * GB,
    resident_work: 15 * GB,
    rebuild_work: None,
    has_model: true,
    cell_size: 16,
};

#[test]
fn shares_only_while_that_is_faster() {
    let resident = RESIDENT_SIZE;
    let direct = MergeSize { update_work: 120 * GB, ..resident };
    let restarted = MergeSize { rebuild_work: Some(160 * GB), ..resident };
    let choose_mode = |size| MergeCosts::default().choose_mode(Duration::ZERO, size, 8);
    assert_eq!(choose_mode(resident), MergeMode::Local);
    assert_eq!(choose_mode(direct), MergeMode::Shared);
    assert_eq!(choose_mode(restarted), MergeMode::SharedOnce);
    assert_eq!(choose_mode(MergeSize { cell_size: 3, ..direct }), MergeMode::Local);

    let mut costs = MergeCosts::default();
    costs.record_work(15 * GB, Duration::from_secs(9));
    assert_eq!(costs.choose_mode(Duration::ZERO, resident, 8), MergeMode::Shared);
    (0..4).for_each(|_| costs.record_shared_merge(Duration::ZERO, Duration::from_secs(20)));
    assert_eq!(costs.choose_mode(Duration::ZERO, resident, 8), MergeMode::Local);
    assert_eq!(costs.choose_mode(Duration::from_secs(3600), resident, 8), MergeMode::Shared);
}

#[test]
fn a_node_without_a_model_takes_its_first_version_from_its_cell_if_that_needs_sums() {
    let choose_mode = |size| MergeCosts::default().choose_mode(Duration::ZERO, size, 8);
    let serving = MergeSize { rebuild_work: Some(60 * GB), ..RESIDENT_SIZE };
    let restarted = MergeSize { has_model: false, ..serving };
    let without_sums = MergeSize { rebuild_work: Some(restarted.resident_work), ..restarted };
    assert_eq!(choose_mode(serving), MergeMode::Local);
    assert_eq!(choose_mode(restarted), MergeMode::SharedOnce);
    assert_eq!(choose_mode(MergeSize { cell_size: 4, ..restarted }), MergeMode::Local);
    assert_eq!(choose_mode(without_sums), MergeMode::Local);
}

#[test]
fn a_node_that_is_outvoted_in_a_fallback_takes_the_bytes_of_its_peers() {
    let mut behaviors = [Behavior::Correct; 8];
    behaviors[0] = Behavior::WrongBytes;
    // Suspects are late at once, so every stripe starts with a fallback.
    let addresses = Vec::from_iter(create_fleet(&[8]).into_iter().map(|node| node.address));
    let outcome = run_merge(&behaviors, &addresses.iter().cloned().collect()).outcome.unwrap();
    assert_eq!(outcome.received_size, MODEL_SIZE);
    assert_eq!(outcome.outvoted, BTreeSet::from([addresses[0].clone()]));
}

#[test]
fn two_late_peers_outvote_a_stripe_that_a_fallback_has_accepted() {
    let fleet = create_fleet(&[3]);
    let cell = Cell::new(&fleet[0], fleet.iter(), 1);
    let (own_index, now) = (cell.get_own_index(), Duration::ZERO);
    let suspects = fleet.iter().map(|node| node.address.clone()).collect();
    let mut merge = SharedMerge::new(&cell, StripeLayout::new(1), &suspects, now);
    let [wrong_hash, right_hash] = [1, 2].map(|byte| Hash([byte; 32]));
    let supply_patch = |merge: &mut SharedMerge, member, hash| {
        let reply = StripeReply::Patch { stripe_index: 0, hash, patch: Arc::default() };
        assert!(merge.handle_reply(now, member, &reply));
        merge.handle_applied_patch(0, Some(hash));
        merge.poll_requests(now);
    };
    merge.poll_requests(now);
    merge.handle_reply(
        now,
        own_index,
        &StripeReply::Computed { stripe_index: 0, hash: wrong_hash },
    );
    merge.poll_requests(now);
    supply_patch(&mut merge, own_index, wrong_hash);
    assert_eq!(merge.get_outcome(now).unwrap().fallback_size, 1);

    for peer in (0..3).filter(|member| *member != own_index) {
        merge.handle_reply(now, peer, &StripeReply::Computed { stripe_index: 0, hash: right_hash });
    }
    let requests = merge.poll_requests(now);
    assert_eq!(merge.get_outcome(now), None);
    supply_patch(&mut merge, requests[0].0, right_hash);
    let outcome = merge.get_outcome(now).unwrap();
    assert_eq!((outcome.received_size, outcome.outvoted), (1, [fleet[0].address.clone()].into()));
}

#[test]
fn an_outvoted_node_waits_for_no_silent_owner_in_a_fallback() {
    let fleet = create_fleet(&[4]);
    let (cell, now) = (Cell::new(&fleet[0], fleet.iter(), 1), Duration::ZERO);
    let own_index = cell.get_own_index();
    let [silent_member, peers @ ..] = [1, 2, 3].map(|offset| (own_index + offset) % fleet.len());
    let mut suspects = BTreeSet::from_iter(fleet.iter().map(|node| node.address.clone()));
    suspects.remove(&cell.get_members()[silent_member].address);
    let mut merge = SharedMerge::new(&cell, StripeLayout::new(1), &suspects, now);
    let list_senders = |merge: &mut SharedMerge| {
        let requests = merge.poll_requests(now).into_iter();
        Vec::from_iter(requests.filter_map(|(member, request)| {
            matches!(request, StripeRequest::Compute(it) if it[0].needs_patch).then_some(member)
        }))
    };
    assert_eq!(list_senders(&mut merge), [silent_member]);
    for (member, byte) in [(own_index, 1), (peers[0], 2), (peers[1], 2)] {
        let reply = StripeReply::Computed { stripe_index: 0, hash: Hash([byte; 32]) };
        merge.handle_reply(now, member, &reply);
    }
    let senders = list_senders(&mut merge);
    assert!(senders.len() == 1 && peers.contains(&senders[0]), "{senders:?}");
}

#[test]
fn replacements_that_were_asked_at_the_deadline_are_not_suspects() {
    let fleet = create_fleet(&[7]);
    let (cell, layout) = (Cell::new(&fleet[0], fleet.iter(), 1 << 22), StripeLayout::new(1 << 22));
    let (own_index, hash) = (cell.get_own_index(), Hash::default());
    let silent_member = (own_index + 1) % fleet.len();
    let mut merge = SharedMerge::new(&cell, layout, &BTreeSet::new(), Duration::ZERO)
        .limit_wait(TICK, Duration::ZERO);
    // At the second time, the node answers itself before the replacements of the silent member do.
    for now in [Duration::ZERO, OPEN_TIMEOUT + TICK] {
        for _ in 0..4 * layout.count_stripes() {
            for (member, request) in merge.poll_requests(now) {
                let StripeRequest::Compute(queries) = request else { continue };
                if member == silent_member || member != own_index && !now.is_zero() {
                    continue;
                }
                merge.handle_reply(now, member, &StripeReply::Accepted);
                for StripeQuery { stripe_index, .. } in queries {
                    let reply = StripeReply::Patch { stripe_index, hash, patch: Arc::default() };
                    if merge.handle_reply(now, member, &reply) {
                        merge.handle_applied_patch(stripe_index, Some(hash));
                    }
                }
            }
        }
    }
    let outcome = merge.get_outcome(OPEN_TIMEOUT + TICK).unwrap();
    assert!(outcome.late.len() > outcome.suspect_limit, "{outcome:?}");
    assert_eq!(outcome.suspects, [cell.get_members()[silent_member].address.clone()].into());
}

#[test]
fn outvoted_members_do_not_displace_a_late_one_from_the_suspects() {
    let outvoted = BTreeSet::from(["a".into(), "b".into()]);
    let suspects = &outvoted | &["c".into()].into();
    let outcome = ShareOutcome { outvoted, suspects, suspect_limit: 2, ..ShareOutcome::default() };
    let mut suspects = Suspects::default();
    suspects.record_outcome(Duration::ZERO, &outcome);
    assert_eq!(*suspects.get_addresses(), outcome.suspects);
}

#[test]
fn a_node_waits_for_its_peers_no_longer_than_a_local_merge_takes() {
    // The cell would replace a single owner as a straggler before that.
    let mut behaviors = [Behavior::Correct; 15];
    behaviors[3..5].fill(Behavior::Stalled);
    let run = run_limited_merge(&behaviors, &BTreeSet::new(), TICK, Duration::ZERO);
    let outcome = run.outcome.unwrap();
    assert!(run.duration < MIN_LATE_DELAY, "{:?}", run.duration);
    assert!(outcome.fallback_size > 0 && outcome.received_size >= MODEL_SIZE / 2, "{outcome:?}");
    assert_eq!(outcome.suspects, ["host3:1".into(), "host4:1".into()].into());
}

#[test]
fn a_node_of_a_large_cell_waits_for_stalled_owners_no_longer_than_a_local_merge_takes() {
    for stalled_count in [1, 3] {
        let mut behaviors = [Behavior::Correct; 16];
        behaviors[3..3 + stalled_count].fill(Behavior::Stalled);
        let run = run_limited_merge(&behaviors, &BTreeSet::new(), TICK, Duration::ZERO);
        let outcome = run.outcome.unwrap();
        assert!(run.duration < MIN_LATE_DELAY, "{:?}", run.duration);
        assert!(outcome.received_size > MODEL_SIZE / 2, "{outcome:?}");
        assert_eq!(outcome.fallback_size > 0, stalled_count == 3, "{outcome:?}");
        assert_eq!(outcome.late.len(), stalled_count, "{outcome:?}");
        assert!(stalled_count > 1 || outcome.suspects.contains("host3:1"), "{outcome:?}");
    }
}

#[test]
fn discarded_jobs_count_against_the_wait_for_peers() {
    let fleet = create_fleet(&[16]);
    let (cell, layout) =
        (Cell::new(&fleet[0], fleet.iter(), MODEL_SIZE), StripeLayout::new(MODEL_SIZE));
    let local_time = Duration::from_secs(2);
    let has_fallback = |discarded_time, now| {
        let mut merge = SharedMerge::new(&cell, layout, &BTreeSet::new(), Duration::ZERO)
            .limit_wait(local_time, discarded_time);
        for (member, request) in merge.poll_requests(Duration::ZERO) {
            let StripeRequest::Compute(queries) = request else { continue };
            for StripeQuery { stripe_index, .. } in
                queries.into_iter().filter(|_| member == cell.get_own_index())
            {
                let reply = StripeReply::Computed { stripe_index, hash: Hash::default() };
                merge.handle_reply(Duration::ZERO, member, &reply);
            }
        }
        merge.poll_requests(now).iter().any(|(member, _)| *member == cell.get_own_index())
    };
    assert!(!has_fallback(Duration::ZERO, local_time / 2 + TICK));
    assert!(has_fallback(local_time, local_time / 2 + TICK));
    assert!(!has_fallback(local_time, TICK));
}

#[test]
fn an_owner_that_misses_a_shortened_deadline_is_late_but_not_suspect() {
    let mut behaviors = [Behavior::Correct; 15];
    behaviors[3..5].fill(Behavior::Stalled);
    let run = run_limited_merge(&behaviors, &BTreeSet::new(), TICK, Duration::from_secs(1));
    let outcome = run.outcome.unwrap();
    assert!(outcome.fallback_size > 0 && outcome.suspects.is_empty(), "{outcome:?}");
    assert_eq!(outcome.late, ["host3:1".into(), "host4:1".into()].into());
}

#[test]
fn many_busy_owners_are_not_replaced_before_a_local_merge_would_have_ended() {
    let mut behaviors = [Behavior::Correct; 16];
    behaviors[3..6].fill(Behavior::Busy);
    let run = run_limited_merge(&behaviors, &BTreeSet::new(), 2 * STALL_TIMEOUT, Duration::ZERO);
    assert!((2 * STALL_TIMEOUT..3 * STALL_TIMEOUT).contains(&run.duration), "{:?}", run.duration);
    assert!(run.outcome.unwrap().fallback_size > 0);
}

#[test]
fn the_other_owner_sends_a_patch_long_before_it_counts_as_lost() {
    let run = run_with_member(3, Behavior::NoPatch, &BTreeSet::new());
    assert!(run.duration < FETCH_TIMEOUT / 2, "{:?}", run.duration);
    assert_eq!(run.computed_count, 128);
}

#[test]
fn a_burst_of_slow_merges_does_not_end_the_local_mode() {
    let size = MergeSize { update_work: 25 * GB, ..RESIDENT_SIZE };
    let mut costs = MergeCosts::default();
    costs.record_work(size.update_work, Duration::from_millis(500));
    let modes = [(); SAMPLE_COUNT].map(|()| {
        costs.record_work(size.update_work, Duration::from_secs(4));
        costs.choose_mode(Duration::ZERO, size, 8)
    });
    assert_eq!(modes[SAMPLE_COUNT - 2..], [MergeMode::Local, MergeMode::Shared]);
}

#[test]
fn a_node_shares_while_local_merges_take_much_of_its_time() {
    let (size, local_time) = (RESIDENT_SIZE, Duration::from_millis(500));
    let play_writes = |costs: &mut MergeCosts, start_time: Duration, gap: Duration, count: u32| {
        costs.record_work(size.update_work, local_time);
        (0..count).for_each(|index| costs.record_load(start_time + gap * index, local_time));
        costs.choose_mode(start_time + gap * count, size, 8)
    };
    let [storm_gap, training_gap, minute] = [1200, 5000, 60_000].map(Duration::from_millis);
    let costs = &mut MergeCosts::default();
    assert_eq!(play_writes(costs, Duration::ZERO, training_gap, 12), MergeMode::Local);
    assert_eq!(play_writes(costs, minute, storm_gap, 8), MergeMode::Local);
    assert_eq!(play_writes(costs, minute * 2, storm_gap, 50), MergeMode::Shared);
    assert_eq!(play_writes(costs, minute * 3, training_gap, 12), MergeMode::Shared);
    assert_eq!(play_writes(costs, minute * 4, training_gap, 24), MergeMode::Local);

    // Behind a slow link, the queue is still shorter than a shared merge.
    (0..4).for_each(|_| costs.record_shared_merge(minute * 6, Duration::from_secs(10)));
    assert_eq!(play_writes(costs, minute * 6, storm_gap, 50), MergeMode::Local);
}

#[test]
fn others_replace_a_single_busy_owner_within_a_second() {
    let mut behaviors = [Behavior::Correct; 16];
    behaviors[3] = Behavior::Busy;
    let run = run_limited_merge(&behaviors, &BTreeSet::new(), 2 * STALL_TIMEOUT, Duration::ZERO);
    assert!(run.duration < Duration::from_secs(1), "{:?}", run.duration);
    let outcome = run.outcome.unwrap();
    assert_eq!((outcome.fallback_size, outcome.suspects), (0, ["host3:1".into()].into()));
}

#[test]
fn every_cell_that_shares_replaces_a_slow_owner() {
    for member_count in 5..8 {
        let mut behaviors = vec![Behavior::Correct; member_count];
        behaviors[3] = Behavior::Busy;
        let run = run_limited_merge(&behaviors, &BTreeSet::new(), MIN_LATE_DELAY, Duration::ZERO);
        assert!(run.duration < Duration::from_secs(1), "{member_count}: {:?}", run.duration);
        let outcome = run.outcome.unwrap();
        assert_eq!((outcome.fallback_size, outcome.suspects), (0, ["host3:1".into()].into()));
    }
}

#[test]
fn a_slow_replacement_is_replaced_too() {
    let fleet = create_fleet(&[16]);
    let cell = Cell::new(&fleet[0], fleet.iter(), 1);
    let ranking = cell.rank_members(1).remove(0);
    let mut merge = SharedMerge::new(&cell, StripeLayout::new(1), &BTreeSet::new(), Duration::ZERO);
    let mut asked_members = BTreeSet::new();
    for now in (0..30).map(|index| TICK * index) {
        for (member, _) in merge.poll_requests(now) {
            asked_members.insert(member);
            merge.handle_reply(now, member, &StripeReply::Accepted);
        }
        let reply = StripeReply::Computed { stripe_index: 0, hash: Hash::default() };
        merge.handle_reply(now, ranking[0], &reply);
    }
    assert_eq!(asked_members, BTreeSet::from_iter(ranking[..4].iter().copied()));
}

#[test]
fn a_suspect_replaces_no_other_owner() {
    let (fleet, layout) = (create_fleet(&[16]), StripeLayout::new(4 * GB));
    let cell = Cell::new(&fleet[0], fleet.iter(), 4 * GB);
    let suspects = [3, 4].map(|member| cell.get_members()[member].address.clone()).into();
    let rankings = cell.rank_members(layout.count_stripes());
    let requests =
        SharedMerge::new(&cell, layout, &suspects, Duration::ZERO).poll_requests(Duration::ZERO);
    for (member, request) in requests.into_iter().filter(|(member, _)| [3, 4].contains(member)) {
        let StripeRequest::Compute(queries) = request else { panic!("{request:?}") };
        assert!(queries.iter().all(|it| rankings[it.stripe_index as usize][..2].contains(&member)));
    }
}

#[test]
fn a_node_that_most_peers_refuse_asks_the_others_only_for_their_own_stripes() {
    let mut behaviors = [Behavior::LacksPayload; 16];
    behaviors[..4].fill(Behavior::Correct);
    let run = run_merge(&behaviors, &BTreeSet::new());
    assert_eq!(run.refusal_time, Some(TICK));
    assert!(run.computed_count <= 64 + 3 * 8, "{} stripes", run.computed_count);

    // The members that remain after a failure of most others still divide the merge.
    behaviors[4..].fill(Behavior::Refusing);
    let run = run_merge(&behaviors, &BTreeSet::new());
    assert_eq!((run.refusal_time, run.outcome.unwrap().fallback_size), (None, 0));
}

#[test]
fn a_merge_that_no_peer_has_answered_at_its_deadline_counts_as_refused() {
    let mut behaviors = [Behavior::Busy; 16];
    behaviors[0] = Behavior::Correct;
    let run = run_limited_merge(&behaviors, &BTreeSet::new(), MIN_LATE_DELAY, Duration::ZERO);
    assert_eq!(run.refusal_time, Some(MIN_LATE_DELAY + TICK));
}

#[test]
fn a_node_whose_patches_wait_for_its_processor_computes_no_further_stripes_at_the_deadline() {
    let (fleet, layout) = (create_fleet(&[16]), StripeLayout::new(MODEL_SIZE));
    let cell = Cell::new(&fleet[0], fleet.iter(), MODEL_SIZE);
    let mut merge = SharedMerge::new(&cell, layout, &BTreeSet::new(), Duration::ZERO)
        .limit_wait(TICK, Duration::ZERO);
    for (member, request) in merge.poll_requests(Duration::ZERO) {
        let StripeRequest::Compute(queries) = request else { panic!("{request:?}") };
        merge.handle_reply(TICK, member, &StripeReply::Accepted);
        for StripeQuery { stripe_index, .. } in queries {
            let reply =
                StripeReply::Patch { stripe_index, hash: Hash::default(), patch: Arc::default() };
            merge.handle_reply(TICK, member, &reply);
        }
    }
    assert_eq!(merge.poll_requests(STALL_TIMEOUT), []);
    assert!(!merge.poll_refusal(STALL_TIMEOUT));
}

#[test]
fn a_node_that_must_compute_some_stripes_without_sums_reports_a_refusal() {
    let mut behaviors = [Behavior::Correct; 16];
    behaviors[1..12].fill(Behavior::WrongPatch);
    let run = run_merge(&behaviors, &BTreeSet::new());
    let outcome = run.outcome.unwrap();
    assert!(run.refusal_time.is_some() && outcome.fallback_size < MODEL_SIZE / 2, "{outcome:?}");
}

#[test]
fn an_abstaining_member_takes_its_own_stripes_from_two_peers() {
    let (fleet, layout) = (create_fleet(&[16]), StripeLayout::new(MODEL_SIZE));
    let cell = Cell::new(&fleet[0], fleet.iter(), MODEL_SIZE);
    let mut merge =
        SharedMerge::new(&cell, layout, &BTreeSet::new(), Duration::ZERO).set_abstention(true);
    let mut query_counts = [0; 64];
    for (member, request) in merge.poll_requests(Duration::ZERO) {
        let StripeRequest::Compute(queries) = request else { panic!("{request:?}") };
        assert_ne!(member, cell.get_own_index());
        queries.iter().for_each(|query| query_counts[query.stripe_index as usize] += 1);
    }
    assert_eq!(query_counts, [2; 64]);
    // It can still merge alone.
    let requests = merge.poll_requests(STALL_TIMEOUT + TICK);
    assert!(requests.iter().any(|(member, _)| *member == cell.get_own_index()));
}

#[test]
fn a_member_abstains_after_two_late_merges_unless_too_many_others_are_late() {
    let cases: [(&[&[&str]], bool); 5] = [
        (&[&["own"]], false),
        (&[&["own"], &[], &["own"]], false),
        (&[&["own"], &["own", "a"], &["a"]], true),
        (&[&["own"], &["own", "a", "b"]], false),
        (&[&["own"], &["own"], &["a", "b"]], false),
    ];
    for (late_members, expected) in cases {
        let mut abstention = Abstention::default();
        for addresses in late_members {
            let late = addresses.iter().map(|it| Arc::from(*it)).collect();
            let outcome = ShareOutcome { late, suspect_limit: 2, ..ShareOutcome::default() };
            abstention.record_outcome(TICK, &outcome, "own");
        }
        assert_eq!(abstention.is_active(ABSTENTION_DURATION), expected, "{late_members:?}");
        assert!(!abstention.is_active(ABSTENTION_DURATION + TICK));
    }
}

#[test]
fn a_member_that_enters_the_cell_is_a_suspect_until_it_answers_in_time() {
    let (fleet, mut suspects) = (create_fleet(&[19]), Suspects::default());
    for (member_count, expected_count) in [(15, 0), (16, 1), (16, 0), (19, 0)] {
        suspects.record_cell(&Cell::new(&fleet[0], fleet[..member_count].iter(), MODEL_SIZE));
        assert_eq!(suspects.get_addresses().len(), expected_count, "{member_count} members");
        let run = run_merge(&vec![Behavior::Correct; member_count], suspects.get_addresses());
        suspects.record_outcome(TICK, &run.outcome.unwrap());
    }
}

#[test]
fn a_member_that_is_late_now_displaces_a_suspect_that_has_recovered() {
    let create_outcome = |addresses: &[&str]| ShareOutcome {
        suspects: addresses.iter().map(|it| Arc::from(*it)).collect(),
        suspect_limit: 2,
        ..ShareOutcome::default()
    };
    let mut suspects = Suspects::default();
    for addresses in [&["a", "b"][..], &[], &["a", "b"], &["c"]] {
        suspects.record_outcome(TICK, &create_outcome(addresses));
    }
    assert!(suspects.get_addresses().contains("c"));
}

#[test]
fn the_first_requests_ask_each_owner_for_the_patches_of_the_first_half_of_its_stripes() {
    let fleet = create_fleet(&[16]);
    let (cell, layout) =
        (Cell::new(&fleet[0], fleet.iter(), MODEL_SIZE), StripeLayout::new(MODEL_SIZE / 2));
    let mut merge = SharedMerge::new(&cell, layout, &BTreeSet::new(), Duration::ZERO);
    let (own_stripes, mut patch_stripes) = (cell.list_own_stripes(64), Vec::new());
    for (member, request) in merge.poll_requests(Duration::ZERO) {
        let StripeRequest::Compute(queries) = request else { panic!("{request:?}") };
        assert_eq!(queries.len(), 8);
        for (index, StripeQuery { stripe_index, needs_patch }) in queries.into_iter().enumerate() {
            let is_own = member == cell.get_own_index();
            assert_eq!(needs_patch, is_own || index < 4 && !own_stripes.contains(&stripe_index));
            patch_stripes.extend(needs_patch.then_some(stripe_index));
        }
    }
    patch_stripes.sort_unstable();
    assert_eq!(patch_stripes, Vec::from_iter(0..64));
}

#[test]
fn the_first_requests_ask_for_every_patch_of_a_large_model() {
    let (fleet, layout) = (create_fleet(&[16]), StripeLayout::new(4 * GB));
    let cell = Cell::new(&fleet[0], fleet.iter(), 4 * GB);
    let mut merge = SharedMerge::new(&cell, layout, &BTreeSet::new(), Duration::ZERO);
    let count_patches = |(_, request)| match request {
        StripeRequest::Compute(queries) => queries.iter().filter(|it| it.needs_patch).count(),
        _ => 0,
    };
    let patch_count: usize =
        merge.poll_requests(Duration::ZERO).into_iter().map(count_patches).sum();
    assert_eq!(patch_count, layout.count_stripes() as usize);
}

#[test]
fn an_owner_is_asked_for_its_own_stripes_before_those_of_a_suspect() {
    let (fleet, layout) = (create_fleet(&[16]), StripeLayout::new(MODEL_SIZE));
    let cell = Cell::new(&fleet[0], fleet.iter(), MODEL_SIZE);
    let (rankings, suspects) = (cell.rank_members(64), ["host3:1".into()].into());
    let mut merge = SharedMerge::new(&cell, layout, &suspects, Duration::ZERO);
    let mut replacement_count = 0;
    for (member, request) in merge.poll_requests(Duration::ZERO) {
        let StripeRequest::Compute(queries) = request else { panic!("{request:?}") };
        let is_replacement =
            |query: &&StripeQuery| !rankings[query.stripe_index as usize][..2].contains(&member);
        assert!(queries.iter().is_sorted_by_key(|query| is_replacement(&query)), "{queries:?}");
        replacement_count += queries.iter().filter(is_replacement).count();
    }
    assert_eq!(replacement_count, 8);
}

#[test]
fn different_members_replace_an_owner_in_its_stripes() {
    let fleet = create_fleet(&[16]);
    let rankings = Cell::new(&fleet[0], fleet.iter(), MODEL_SIZE).rank_members(64);
    for owner in 0..16 {
        let own = rankings.iter().filter(|ranking| ranking[..2].contains(&owner));
        assert_eq!(BTreeSet::from_iter(own.map(|ranking| ranking[2])).len(), 8);
    }
}

#[test]
fn a_member_that_is_late_again_after_its_return_stays_a_suspect_for_longer() {
    let punctual = ShareOutcome { suspect_limit: 2, ..ShareOutcome::default() };
    let late = ShareOutcome { suspects: ["host3:1".into()].into(), ..punctual.clone() };
    let (mut suspects, mut now) = (Suspects::default(), Duration::ZERO);
    for duration in SUSPECT_DURATIONS {
        suspects.record_outcome(now, &late);
        let end = now + duration.max(TICK);
        while now < end {
            assert_eq!(*suspects.get_addresses(), late.suspects);
            now += TICK;
            suspects.record_outcome(now, &punctual);
        }
        assert!(suspects.get_addresses().is_empty());
    }
}
