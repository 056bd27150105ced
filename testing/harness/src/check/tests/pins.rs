//! The pinned version is the set {0, 1}, which every node serves from 2.5 s until delta 0 is retracted at 10 s.

use super::*;
use crate::versions::{PinWrite, Pull, PulledModel, Selector};

const SET: &[u32] = &[0, 1];

fn select_pin() -> Selector {
    Selector::Pin("paper".into())
}

impl Builder {
    fn select_digest(&self, set: &[u32]) -> Selector {
        Selector::Digest(self.compute_hashes(set).0)
    }

    fn add_pin_write(&mut self, is_unpin: bool, seconds: f64, response: Response) -> &mut PinWrite {
        let (set_digest, model_hash) = self.compute_hashes(SET);
        let (name, model_hash) = ("paper".into(), (!is_unpin).then_some(model_hash));
        let write =
            PinWrite { is_unpin, node: 0, name, set_digest, model_hash, duration: 0, response };
        insert_in_order(&mut self.history.pin_writes, seconds, write);
        &mut self.history.pin_writes.last_mut().unwrap().value
    }

    fn add_pin(&mut self) -> &mut PinWrite {
        self.add_pin_write(false, 5.0, build_acknowledgement(&[0, 1, 2]))
    }

    fn add_pull(
        &mut self,
        seconds: f64,
        selector: Selector,
        set: &[u32],
        retracted: &[u32],
    ) -> &mut Download {
        let (set_digest, hash) = self.compute_hashes(set);
        let model = PulledModel {
            download: Download {
                node: 3,
                duration: 0,
                set_digest,
                announced_hash: hash,
                computed_hash: hash,
            },
            retracted: retracted.iter().map(|&delta| self.get_id(delta)).collect(),
            retracted_count: retracted.len(),
        };
        insert_in_order(
            &mut self.history.pulls,
            seconds,
            Pull { node: 3, selector, duration: 0, result: Ok(model) },
        );
        &mut self.history.pulls.last_mut().unwrap().value.result.as_mut().unwrap().download
    }

    fn add_failed_pull(&mut self, seconds: f64, selector: Selector, response: Response) {
        insert_in_order(
            &mut self.history.pulls,
            seconds,
            Pull { node: 3, selector, duration: 0, result: Err(response) },
        );
    }

    fn build_gone(&self, delta: u32) -> Response {
        let message =
            format!("it needs {}, which", self.contributions[delta as usize].contribution_id);
        Response::Error { status: 410, code: "version_gone".into(), message }
    }

    pub(super) fn add_correct_pins(&mut self) {
        self.add_pull(4.0, self.select_digest(&[0]), &[0], &[]);
        self.add_pin();
        self.add_pull(20.0, select_pin(), SET, &[0]);
        self.add_pull(20.0, self.select_digest(SET), SET, &[0]);
        self.add_pin_write(true, 30.0, build_acknowledgement(&[0, 1, 2]));
        self.add_failed_pull(40.0, self.select_digest(SET), self.build_gone(0));
        self.add_failed_pull(40.0, select_pin(), build_error(404, "version_not_found"));
    }
}

#[test]
fn detects_a_lost_pin_unless_a_partition_explains_it() {
    let restart = || FaultKind::Down(3, DownCause::Killed);
    let partition = FaultKind::Partition(vec![vec![0, 1, 2], vec![3]]);
    for (fault, expected) in [(restart(), &[NoLostPin][..]), (partition, &[])] {
        assert_failures(expected, |builder| {
            builder.add_pin();
            builder.add_fault(18.0, 19.0, fault);
            builder.add_failed_pull(20.0, select_pin(), build_error(404, "version_not_found"));
        });
    }
    assert_failures(&[NoLostPin], |builder| {
        builder.add_pin();
        builder.add_fault(17.9, 19.0, FaultKind::Down(3, DownCause::Paused));
        builder.add_fault(18.0, 19.0, restart());
        builder.add_failed_pull(20.0, builder.select_digest(SET), builder.build_gone(0));
    });
}

#[test]
fn detects_a_pin_with_two_replicas_or_another_model() {
    assert_failures(&[ThreeReplicas], |b| b.add_pin().response = build_acknowledgement(&[0, 1, 1]));
    assert_failures(&[OneModelPerDigest], |b| b.add_pin().model_hash = Some(Hash([1; 32])));
    assert_failures(&[DocumentedResponse], |b| {
        _ = b.add_pin_write(true, 5.0, build_error(500, "internal"))
    });
}

#[test]
fn detects_a_pull_of_another_version_or_of_wrong_bytes() {
    assert_failures(&[PullMatchesVersion], |b| {
        _ = b.add_pull(5.0, b.select_digest(&[0]), SET, &[])
    });
    assert_failures(&[PullMatchesVersion], |builder| {
        builder.degrade_entry_node(5.0);
        builder.add_pin_write(false, 5.0, build_error(503, "refused")).model_hash = None;
        builder.add_pull(6.0, select_pin(), SET, &[]);
    });
    assert_failures(&[OneModelPerDigest, DownloadMatchesHash], |builder| {
        builder.add_pull(5.0, builder.select_digest(SET), SET, &[]).computed_hash = Hash([1; 32]);
    });
    assert_failures(&[DocumentedResponse], |b| {
        b.add_failed_pull(5.0, select_pin(), build_error(500, "internal"))
    });
}

#[test]
fn detects_a_retracted_version_that_is_served_without_a_pin() {
    assert_failures(&[RetractionIsFinal], |b| {
        _ = b.add_pull(20.0, b.select_digest(SET), SET, &[0])
    });
    for is_by_name in [true, false] {
        assert_failures(&[UnpinIsFinal], |builder| {
            builder.add_correct_pins();
            let selector = if is_by_name { select_pin() } else { builder.select_digest(SET) };
            builder.add_pull(50.0, selector, SET, &[0]);
        });
    }
}

#[test]
fn detects_missing_and_invented_retractions_in_a_reply() {
    for retracted in [&[][..], &[0, 1]] {
        assert_failures(&[RetractionsAreNamed], |builder| {
            builder.add_pin();
            builder.add_pull(20.0, select_pin(), SET, retracted);
        });
    }
    for (seconds, delta) in [(5.0, 0), (20.0, 1)] {
        assert_failures(&[RetractionsAreNamed], |b| {
            b.add_failed_pull(seconds, b.select_digest(SET), b.build_gone(delta))
        });
    }
}

#[test]
fn detects_a_published_digest_that_is_not_found() {
    for (set, expected) in [(&[0][..], &[DigestIsFound][..]), (&[2], &[])] {
        assert_failures(expected, |builder| {
            builder.add_failed_pull(
                5.0,
                builder.select_digest(set),
                build_error(404, "version_not_found"),
            );
        });
    }
}
