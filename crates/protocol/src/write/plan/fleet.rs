//! Plans the writes that concern the whole fleet.

use mergemesh_crdt::FleetFact;

use super::{Plan, Planner};
use crate::wire::create_identity_record;

impl Planner<'_> {
    pub(super) fn plan_fleet_facts(&self, facts: &[FleetFact]) -> Plan {
        let stored_facts = self.records.get_fleet_facts();
        let get_or_create_record = |fact: &FleetFact| match (stored_facts.get_record(fact), fact) {
            (Some(record), _) => record.clone(),
            (None, FleetFact::Identified { fleet_id }) => create_identity_record(*fleet_id),
            (None, _) => self.create_record(&fact.clone().into_operation()),
        };
        Plan {
            records: facts.iter().map(get_or_create_record).collect(),
            is_duplicate: facts.iter().all(|fact| stored_facts.get_record(fact).is_some()),
            ..Plan::default()
        }
    }
}
