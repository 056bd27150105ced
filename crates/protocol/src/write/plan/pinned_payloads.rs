//! A pin or a promotion holds its version's payloads from phase one until its record does.

use mergemesh_crdt::PinnedVersion;
use mergemesh_types::{ContributionSet, Hash};

use super::{Plan, Planner, pools::limit_record_size};
use crate::write::error::{BlobOwner, WriteError};

impl Planner<'_> {
    /// Each replica fetches the replaced payloads, so the write fails if one is gone. The others are
    /// on every node, and need only a hold against a replacement during the write.
    pub(super) fn lease_pinned_payloads(
        &self,
        plan: &mut Plan,
        pool_id: &Hash,
        version: &PinnedVersion,
        contributions: &ContributionSet,
    ) -> Result<(), WriteError> {
        let pool = self.pools.get_pool(pool_id).ok_or(WriteError::PoolNotFound)?;
        let set = &pool.contributions;
        let (required, replaced): (Vec<_>, Vec<_>) = (contributions.iter())
            .filter_map(|entry| set.get_saved_by_id(&entry.contribution_id))
            .partition(|saved| set.is_required(&saved.contribution.payload_hash));
        // Another record holds these payloads until a concurrent write removes it. They are not
        // awaited, since a lost one must not keep a channel from moving back.
        if pool.iter_pinned().any(|(.., pinned)| pinned.set_digest == version.set_digest) {
            plan.retain_blobs(replaced.iter().chain(&required).map(|saved| saved.get_payload()));
            return Ok(());
        }
        plan.lease_retained_blobs(replaced.iter().map(|saved| {
            (saved.get_payload(), BlobOwner::Contribution(saved.contribution.contribution_id))
        }))?;
        // A replica keeps a leased blob only if it has the record that names it.
        let records = replaced.into_iter().flat_map(|saved| set.iter_own_records(saved));
        plan.records.extend(limit_record_size(records.cloned()));
        plan.retain_blobs(required.iter().map(|saved| saved.get_payload()));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::Pin;
    use mergemesh_types::{Contribution, Weight, derive_contribution_id};

    use super::*;
    use crate::{
        Requester, WriteRequest,
        test_support::{create_payload, create_pool_record, create_records, create_slot_records},
    };

    #[test]
    fn a_pin_awaits_its_replaced_payloads_and_retains_its_live_ones() {
        let (pool_id, creation) = create_pool_record(create_payload(100));
        let mut records = create_records(&[creation]);
        let [replaced, successor, live, model, manifest] = [1, 2, 3, 4, 5].map(create_payload);
        for selection in [("run", replaced), ("run", successor), ("other", live)] {
            for record in create_slot_records(records.get_pools(), pool_id, &[selection]) {
                records.apply_record(&record);
            }
        }
        let contributions = [replaced, live].map(|payload| Contribution {
            contribution_id: derive_contribution_id(&payload.hash, 0),
            payload_hash: payload.hash,
            weight: Weight::ONE,
        });
        let (name, team, set_digest) = ("paper".to_owned(), "t".to_owned(), model.hash);
        let request = WriteRequest::Pin {
            requester: Requester { team: team.clone(), is_admin: false },
            pin: Pin { pool_id, name, set_digest, revision: 0, model, manifest, team },
            is_digest_explicit: true,
            request_id: None,
            contributions: contributions.into_iter().collect(),
            head: None,
        };
        // The second plan finds the version pinned.
        for is_awaited in [true, false] {
            let plan = Planner::new(&records, 0).plan_write(&request).unwrap();
            let find_lease =
                |blob| plan.blobs.iter().find(|it| it.blob == blob).map(|it| it.is_awaited);
            let expected = [Some(is_awaited), Some(false), None];
            assert_eq!([replaced, live, successor].map(find_lease), expected);
            plan.records.iter().for_each(|record| _ = records.apply_record(record));
        }
    }
}
