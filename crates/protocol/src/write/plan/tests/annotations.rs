//! Retries of annotations, and the promotions that require them.

use mergemesh_types::Policy;

use super::*;
use crate::{
    wire::Topic,
    write::{
        AnnotateRequest, AnnotationError, PolicyError, PoolError, attribution::attribute_records,
        tuning::MAX_KEYS_PER_VERSION,
    },
};

fn create_annotation(pool_id: Hash, digest: u8, sequence: u64, pair: &str) -> WriteRequest {
    let (key, value) = pair.split_once('=').unwrap();
    WriteRequest::Annotate(AnnotateRequest {
        pool_id,
        set_digest: Hash([digest; 32]),
        observed_sequence: Some(sequence),
        values: [(key.to_owned(), value.to_owned())].into(),
        requester: create_requester("evaluation"),
    })
}

#[test]
fn a_delayed_annotation_undoes_no_later_one() {
    let (mut node, pool_id) = create_finalized_node();
    let first = create_annotation(pool_id, 2, 0, "loss=4");
    let (_, first_records) = commit_write(&mut node, first.clone());
    let retry = node.plan_write(&first).unwrap();
    assert_eq!((retry.is_duplicate, retry.records), (true, first_records));
    // Another key is no conflict.
    commit_write(&mut node, create_annotation(pool_id, 2, 0, "accuracy=0.5"));
    commit_write(&mut node, create_annotation(pool_id, 2, 1, "loss=3"));
    let error = node.plan_write(&first).err();
    assert!(matches!(error, Some(WriteError::Annotation(AnnotationError::KeyChanged { .. }))));
    let error = node.plan_write(&create_annotation(pool_id, 2, u64::MAX, "loss=0")).err();
    assert!(error.is_some_and(|error| error.may_be_stale()));
    let annotations = &node.records.get_pools().get_pool(&pool_id).unwrap().annotations;
    assert_eq!(Vec::from_iter(annotations.get_values(&Hash([2; 32])).into_values()), ["0.5", "3"]);
}

#[test]
fn an_unfinalized_fleet_gets_no_annotation_and_no_topic_of_one() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let error = node.plan_write(&create_annotation(pool_id, 2, 0, "loss=4")).err();
    assert!(matches!(error, Some(WriteError::Pool(PoolError::RequiresFinalization { .. }))));
    let promotion = WriteRequest::Promote(create_promotion(&node, pool_id, 2, "serving").into());
    let topics = node.plan_write(&promotion).unwrap().guard.topics;
    assert!(!topics.contains(&Topic::Annotations(Hash([2; 32]))));
}

#[test]
fn a_promotion_needs_its_own_requirements_and_a_teams_needs_the_policys() {
    let (mut node, pool_id) = create_finalized_node();
    commit_promotion(&mut node, pool_id, 2);
    let policy = Policy { require: ["loss<=3".parse().unwrap()].into(), ..Policy::default() };
    let (head, team) = (Hash::default(), "admin".to_owned());
    commit_write(
        &mut node,
        WriteRequest::SetPolicy { pool_id, head, request_id: None, team, policy },
    );
    let plan_promotion = |node: &Node, digest, team, require: &[&str]| {
        let mut request = create_promotion(node, pool_id, digest, team);
        request.requirements = require.iter().map(|text| text.parse().unwrap()).collect();
        request.guard.request_id = None;
        node.plan_write(&WriteRequest::Promote(request.into()))
    };
    let error = plan_promotion(&node, 3, "serving", &[]).err();
    assert!(matches!(error, Some(WriteError::Policy(PolicyError::Unmet(_)))));
    assert!(plan_promotion(&node, 3, "admin", &[]).is_ok());
    assert!(plan_promotion(&node, 3, "admin", &["loss"]).is_err());
    commit_write(&mut node, create_annotation(pool_id, 3, 0, "loss=3.5"));
    let message = plan_promotion(&node, 3, "serving", &[]).err().unwrap().to_string();
    assert!(message.contains("loss<=3,") && message.ends_with("has loss=3.5"), "{message}");
    commit_write(&mut node, create_annotation(pool_id, 3, 1, "loss=3"));
    assert!(plan_promotion(&node, 3, "serving", &["loss<3"]).is_err());
    let topics = plan_promotion(&node, 3, "serving", &["loss>2"]).unwrap().guard.topics;
    assert!(topics.contains(&Topic::Annotations(Hash([3; 32]))));

    // Neither the move back nor the retry of a saved promotion is refused.
    let (saved, _) = commit_promotion(&mut node, pool_id, 3);
    assert!(plan_promotion(&node, 2, "serving", &[]).is_ok());
    commit_write(&mut node, create_annotation(pool_id, 3, 2, "loss=9"));
    assert!(node.plan_write(&saved).unwrap().is_duplicate);
}

/// Stores `pair` as the next annotation of version 2, with its attribution.
fn annotate_version(
    node: &mut Node,
    pool_id: Hash,
    author: (&str, bool),
    pair: &str,
) -> Result<WriteRequest, WriteError> {
    let sequence = get_annotations(node, &pool_id).get_sequence(&Hash([2; 32]));
    store_annotation(node, author, create_annotation(pool_id, 2, sequence, pair))
}

/// Stores the annotation `request` with the attribution of the given author.
fn store_annotation(
    node: &mut Node,
    (team, is_admin): (&str, bool),
    mut request: WriteRequest,
) -> Result<WriteRequest, WriteError> {
    if let WriteRequest::Annotate(request) = &mut request {
        request.requester = Requester { team: team.to_owned(), is_admin };
    }
    let mut records = node.plan_write(&request)?.records;
    let author = mergemesh_crdt::Author { team: team.into(), is_admin, ..Default::default() };
    attribute_records(&mut records, &[], &node.records, &request, &author)?;
    node.records.restore_records(&records);
    Ok(request)
}

#[test]
fn a_team_writes_no_key_of_an_admin() {
    let (mut node, pool_id) = create_finalized_node();
    annotate_version(&mut node, pool_id, ("evaluation", true), "accuracy=0.2").unwrap();
    for team in ["evaluation", "review"] {
        for pair in ["accuracy=0.99", "accuracy=0.2"] {
            let error = annotate_version(&mut node, pool_id, (team, false), pair).err();
            assert!(matches!(
                error,
                Some(WriteError::Annotation(AnnotationError::AdminKey { .. }))
            ));
        }
    }
    annotate_version(&mut node, pool_id, ("operators", true), "accuracy=0.99").unwrap();
    annotate_version(&mut node, pool_id, ("evaluation", false), "loss=3").unwrap();
}

#[test]
fn a_second_teams_value_needs_a_fleet_in_which_every_node_reads_it() {
    let (mut node, pool_id) = create_finalized_node();
    annotate_version(&mut node, pool_id, ("research", false), "accuracy=0.99").unwrap();
    let error = annotate_version(&mut node, pool_id, ("evaluation", false), "accuracy=0.2").err();
    assert!(matches!(error, Some(WriteError::Pool(PoolError::RequiresFinalization { .. }))));
}

#[test]
fn a_requirement_needs_the_score_of_each_team_or_that_of_an_admin() {
    let fact = mergemesh_crdt::FleetFact::Finalized { wire_version: 7 };
    let mut node = create_node(&[&[Record::new(1, &fact.into_operation())]]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let [first, second, admin] = [("research", false), ("evaluation", false), ("operators", true)];
    for (author, pair, expected_values, is_met) in [
        (first, "accuracy=0.99", &["0.99"][..], true),
        (second, "accuracy=0.2", &["0.99", "0.2"], false),
        (first, "accuracy=0.98", &["0.98", "0.2"], false),
        (second, "accuracy=0.98", &["0.98", "0.98"], true),
        (first, "accuracy=0.1", &["0.1", "0.98"], false),
        (second, "accuracy=0.3", &["0.1", "0.3"], false),
        (admin, "accuracy=0.95", &["0.95", "0.3"], true),
    ] {
        let request = annotate_version(&mut node, pool_id, author, pair).unwrap();
        assert!(node.plan_write(&request).unwrap().is_duplicate, "{pair}");
        let annotations = &node.records.get_pools().get_pool(&pool_id).unwrap().annotations;
        let values = Vec::from_iter(annotations.get_values(&Hash([2; 32])).into_values());
        assert_eq!(values, expected_values);
        let mut promotion = create_promotion(&node, pool_id, 2, "research");
        promotion.requirements = vec!["accuracy>=0.9".parse().unwrap()];
        assert_eq!(
            node.plan_write(&WriteRequest::Promote(promotion.into())).is_ok(),
            is_met,
            "{pair}"
        );
    }
}

const RESEARCH: (&str, bool) = ("research", false);
const EVALUATION: (&str, bool) = ("evaluation", false);
const ADMIN: (&str, bool) = ("operators", true);

/// Returns a node whose fleet is finalized at `wire_version`, and the id of its pool.
fn create_node_with_pool(wire_version: u32) -> (Node, Hash) {
    let fact = mergemesh_crdt::FleetFact::Finalized { wire_version };
    let mut node = create_node(&[&[Record::new(1, &fact.into_operation())]]);
    let (pool_id, _) = create_pool(&mut node, 0);
    (node, pool_id)
}

fn get_annotations<'a>(node: &'a Node, pool_id: &Hash) -> &'a mergemesh_crdt::AnnotationSet {
    &node.records.get_pools().get_pool(pool_id).unwrap().annotations
}

/// Returns the values of `accuracy` of version 2, and whether they meet `accuracy>=0.9`.
fn read_scores(node: &Node, pool_id: Hash) -> (String, bool) {
    let values = get_annotations(node, &pool_id).get_values(&Hash([2; 32]));
    let pairs = values
        .iter()
        .filter_map(|(key, value)| Some(format!("{}={value}", key.strip_prefix("accuracy")?)));
    let mut promotion = create_promotion(node, pool_id, 2, "research");
    promotion.requirements = vec!["accuracy>=0.9".parse().unwrap()];
    let is_met = node.plan_write(&WriteRequest::Promote(promotion.into())).is_ok();
    (Vec::from_iter(pairs).join(" "), is_met)
}

/// Gives the annotations of version 2 that `source` has to `node`.
fn copy_annotations(source: &Node, node: &mut Node, pool_id: Hash) {
    let writes = get_annotations(source, &pool_id).iter_writes(&Hash([2; 32]));
    node.records.restore_records(&Vec::from_iter(writes.map(|(record, _)| record.clone())));
}

/// Returns both sides after the heal of a partition, in which `research` has written a passing score
/// with a higher sequence than the failing score of `author`.
fn create_healed_sides(wire_version: u32, author: (&str, bool)) -> ([Node; 2], Hash) {
    let [(mut left, pool_id), (mut right, _)] = [wire_version; 2].map(create_node_with_pool);
    annotate_version(&mut left, pool_id, RESEARCH, "loss=1").unwrap();
    annotate_version(&mut left, pool_id, RESEARCH, "accuracy=0.99").unwrap();
    annotate_version(&mut right, pool_id, author, "accuracy=0.2").unwrap();
    copy_annotations(&right, &mut left, pool_id);
    copy_annotations(&left, &mut right, pool_id);
    assert_eq!(get_annotations(&left, &pool_id), get_annotations(&right, &pool_id));
    ([left, right], pool_id)
}

#[test]
fn a_concurrent_score_hides_none_of_another_team_or_of_an_admin() {
    for wire_version in [6, 7] {
        for (author, expected_scores) in
            [(EVALUATION, "=0.99 !evaluation=0.2"), (ADMIN, "=0.2"), (("research", true), "=0.2")]
        {
            let (nodes, pool_id) = create_healed_sides(wire_version, author);
            for mut node in nodes {
                assert_eq!(read_scores(&node, pool_id), (expected_scores.to_owned(), false));
                let result = annotate_version(&mut node, pool_id, RESEARCH, "accuracy=0.99");
                assert_eq!(result.is_ok(), author == EVALUATION);
                assert_eq!(read_scores(&node, pool_id), (expected_scores.to_owned(), false));
            }
        }
    }
}

#[test]
fn each_team_replaces_its_own_score_after_a_partition() {
    let ([mut node, _], pool_id) = create_healed_sides(7, EVALUATION);
    for (author, pair, expected_scores, is_met) in [
        (EVALUATION, "accuracy=0.95", "=0.99 !evaluation=0.95", true),
        (RESEARCH, "accuracy=0.1", "=0.1 !evaluation=0.95", false),
        (ADMIN, "accuracy=0.91", "=0.91 !evaluation=0.95", true),
    ] {
        annotate_version(&mut node, pool_id, author, pair).unwrap();
        assert_eq!(read_scores(&node, pool_id), (expected_scores.to_owned(), is_met));
    }
}

#[test]
fn a_team_has_one_score_after_writes_with_and_without_its_qualified_key() {
    let [(mut left, pool_id), (mut right, _)] = [7; 2].map(create_node_with_pool);
    annotate_version(&mut left, pool_id, RESEARCH, "accuracy=0.99").unwrap();
    for pair in ["accuracy=0.5", "accuracy=0.2"] {
        annotate_version(&mut left, pool_id, EVALUATION, pair).unwrap();
    }
    for pair in ["loss=1", "accuracy=0.95"] {
        annotate_version(&mut right, pool_id, EVALUATION, pair).unwrap();
    }
    copy_annotations(&right, &mut left, pool_id);
    assert_eq!(read_scores(&left, pool_id), ("=0.2 !research=0.99".to_owned(), false));
    annotate_version(&mut left, pool_id, EVALUATION, "accuracy=0.91").unwrap();
    assert_eq!(read_scores(&left, pool_id), ("=0.91 !research=0.99".to_owned(), true));
}

#[test]
fn a_qualified_key_has_the_guards_of_its_unqualified_key() {
    let (mut node, pool_id) = create_node_with_pool(7);
    let get_changed_key = |node: &Node, sequence| match node.plan_write(&create_annotation(
        pool_id,
        2,
        sequence,
        "accuracy=0.7",
    )) {
        Err(WriteError::Annotation(AnnotationError::KeyChanged { key, .. })) => Some(key),
        result => result.map(|_| None).unwrap(),
    };
    annotate_version(&mut node, pool_id, RESEARCH, "accuracy=0.99").unwrap();
    assert_eq!(get_changed_key(&node, 0).as_deref(), Some("accuracy"));
    annotate_version(&mut node, pool_id, EVALUATION, "accuracy=0.2").unwrap();
    assert_eq!(get_changed_key(&node, 1).as_deref(), Some("accuracy!evaluation"));
    annotate_version(&mut node, pool_id, ("review", false), "accuracy=0.3").unwrap();
    assert_eq!(get_changed_key(&node, 2), None);

    annotate_version(&mut node, pool_id, ADMIN, "accuracy=0.5").unwrap();
    let error = annotate_version(&mut node, pool_id, EVALUATION, "accuracy=0.99").err();
    assert!(matches!(error, Some(WriteError::Annotation(AnnotationError::AdminKey { .. }))));
}

#[test]
fn the_key_limit_counts_no_qualified_key() {
    let (mut node, pool_id) = create_node_with_pool(7);
    let mut request = create_annotation(pool_id, 2, 0, "accuracy=0.99");
    if let WriteRequest::Annotate(request) = &mut request {
        let keys = (2..MAX_KEYS_PER_VERSION).map(|index| format!("key{index}"));
        request.values.extend(keys.map(|key| (key, "1".to_owned())));
    }
    commit_write(&mut node, request);
    for pair in ["accuracy=0.2", "loss=1", "key2=2"] {
        annotate_version(&mut node, pool_id, RESEARCH, pair).unwrap();
    }
    let error = AnnotationError::TooManyKeys { key_count: MAX_KEYS_PER_VERSION + 1 };
    assert_eq!(annotate_version(&mut node, pool_id, RESEARCH, "f1=1").err(), Some(error.into()));
}

#[test]
fn a_team_replaces_no_score_that_an_admin_has_written_simultaneously_with_its_own_value() {
    for admin in [ADMIN, ("research", true)] {
        let (mut node, pool_id) = create_node_with_pool(7);
        for author in [RESEARCH, admin] {
            node.unix_ms += 1;
            let request = create_annotation(pool_id, 2, 0, "accuracy=0.3");
            let request = store_annotation(&mut node, author, request).unwrap();
            assert!(node.plan_write(&request).unwrap().is_duplicate, "{author:?}");
        }
        let error = annotate_version(&mut node, pool_id, RESEARCH, "accuracy=0.99").err();
        let is_forbidden =
            matches!(error, Some(WriteError::Annotation(AnnotationError::AdminKey { .. })));
        assert!(is_forbidden, "{admin:?} gives {error:?}");
        assert_eq!(read_scores(&node, pool_id), ("=0.3".to_owned(), false));
    }
}

#[test]
fn a_second_teams_largest_annotation_fits_in_one_record() {
    let (mut node, pool_id) = create_node_with_pool(7);
    let second_team = "t".repeat(64);
    let keys = Vec::from_iter((0..MAX_KEYS_PER_VERSION).map(|index| format!("{index:047}")));
    for (sequence, team) in [(0, "research"), (1, &second_team)] {
        let mut request = create_annotation(pool_id, 2, sequence, "loss=1");
        if let WriteRequest::Annotate(request) = &mut request {
            request.values = keys.iter().map(|key| (key.clone(), "1".to_owned())).collect();
        }
        store_annotation(&mut node, (team, false), request).unwrap();
    }
    let annotations = get_annotations(&node, &pool_id);
    let (record, write) = annotations.iter_writes(&Hash([2; 32])).next().unwrap();
    assert!(record.as_bytes().len() <= mergemesh_crdt::MAX_RECORD_SIZE);
    let expected_keys = Vec::from_iter(keys.iter().map(|key| format!("{key}!{second_team}")));
    assert_eq!(Vec::from_iter(write.into_listed_values().into_keys()), expected_keys);
    let values = annotations.get_values(&Hash([2; 32]));
    assert!(keys.iter().chain(&expected_keys).all(|key| values.contains_key(key)));
}

/// An open bug of upgrades, since the previous release checks no qualified key.
#[test]
#[should_panic(expected = "the evaluator cannot add its score")]
fn an_evaluator_adds_its_score_before_the_finalization() {
    let add_score = |wire_version| {
        let (mut node, pool_id) = create_node_with_pool(wire_version);
        annotate_version(&mut node, pool_id, RESEARCH, "accuracy=0.99").unwrap();
        annotate_version(&mut node, pool_id, EVALUATION, "accuracy=0.2").err()
    };
    assert_eq!(add_score(7), None);
    assert_eq!(add_score(6), None, "the evaluator cannot add its score");
}
