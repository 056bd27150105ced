//! Revoked tokens: a grow-only set of token ids, and a maximum of times for each team.

use std::collections::BTreeMap;

use crate::{Operation, Record, Revocation, RevokedTokens};

/// Of several records for the same tokens, it keeps the one with the lowest sort key.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Revocations(BTreeMap<RevokedTokens, (Record, String)>);

impl Revocations {
    /// Ignores a record that is not a revocation.
    pub fn apply(&mut self, record: &Record) {
        if !record.is_frequent_kind()
            && let Some(Operation::Revoke(Revocation { tokens, revoked_by })) =
                record.decode_operation()
            && self.get_record(&tokens).is_none_or(|own| record.get_sort_key() < own.get_sort_key())
        {
            self.0.insert(tokens, (record.clone(), revoked_by));
        }
    }

    pub fn get_record(&self, tokens: &RevokedTokens) -> Option<&Record> {
        self.0.get(tokens).map(|(record, _)| record)
    }

    pub fn is_revoked(&self, token_id: &str, team: &str, issued_at_ms: u64) -> bool {
        let create_key =
            |issued_before_ms| RevokedTokens::Team { team: team.to_owned(), issued_before_ms };
        let later_times = create_key(issued_at_ms.saturating_add(1))..=create_key(u64::MAX);
        self.0.contains_key(&RevokedTokens::Token { token_id: token_id.to_owned() })
            || self.0.range(later_times).next().is_some()
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    /// Iterates over the revoked tokens, with the record and the revoking team.
    pub fn iter(&self) -> impl Iterator<Item = (&RevokedTokens, &Record, &str)> {
        self.0.iter().map(|(tokens, (record, team))| (tokens, record, team.as_str()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn revokes_the_same_tokens_in_either_order() {
        let create_team_entry =
            |issued_before_ms| RevokedTokens::Team { team: "vision".into(), issued_before_ms };
        let token_entry = RevokedTokens::Token { token_id: "leaked".into() };
        let entries =
            [create_team_entry(20), token_entry.clone(), create_team_entry(10), token_entry];
        let mut records = Vec::new();
        for (time, tokens) in (0..).zip(entries) {
            let revocation = Revocation { tokens, revoked_by: format!("admin-{time}") };
            records.push(Record::new(time, &Operation::Revoke(revocation)));
        }
        let [mut forward, mut backward] = <[Revocations; 2]>::default();
        records.iter().for_each(|record| forward.apply(record));
        records.iter().rev().for_each(|record| backward.apply(record));
        assert_eq!(forward, backward);
        assert!(forward.is_revoked("leaked", "speech", 99));
        assert!(forward.is_revoked("other", "vision", 19));
        assert!(!forward.is_revoked("other", "vision", 20));
        assert!(!forward.is_revoked("other", "speech", 5));
    }
}
