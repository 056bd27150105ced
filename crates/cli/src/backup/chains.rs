//! Selects one stored form of each payload, so that every chain is complete.

use std::collections::{BTreeMap, HashMap, HashSet};

use mergemesh_types::{Hash, StoredBlob};

/// Stored blobs by the hash of their payload.
pub type Selection = BTreeMap<Hash, StoredBlob>;

/// The available forms of each payload, the preferred one first.
#[derive(Default)]
pub struct Forms(HashMap<Hash, Vec<StoredBlob>>);

impl FromIterator<StoredBlob> for Forms {
    fn from_iter<I: IntoIterator<Item = StoredBlob>>(blobs: I) -> Self {
        let mut forms = Self::default();
        for blob in blobs {
            let payload_forms = forms.0.entry(blob.get_payload().hash).or_default();
            if !payload_forms.contains(&blob) {
                payload_forms.push(blob);
            }
        }
        forms
    }
}

impl Forms {
    pub fn iter_payload_hashes(&self) -> impl Iterator<Item = Hash> {
        self.0.keys().copied()
    }

    /// Lists the blobs that `selection` lacks for the payload `hash`, each after its dependencies, or
    /// returns the hash of a missing payload.
    pub fn find_chain(&self, hash: Hash, selection: &Selection) -> Result<Vec<StoredBlob>, Hash> {
        let mut chain = Vec::new();
        self.extend_chain(hash, selection, &mut chain, &mut HashSet::new()).map(|()| chain)
    }

    /// `excluded` has the payloads that have failed, and those that are being resolved, which ends a cycle.
    fn extend_chain(
        &self,
        hash: Hash,
        selection: &Selection,
        chain: &mut Vec<StoredBlob>,
        excluded: &mut HashSet<Hash>,
    ) -> Result<(), Hash> {
        if selection.contains_key(&hash) || chain.iter().any(|it| it.get_payload().hash == hash) {
            return Ok(());
        } else if !excluded.insert(hash) {
            return Err(hash);
        }
        let (initial_length, mut missing_hash) = (chain.len(), None);
        for blob in self.0.get(&hash).into_iter().flatten() {
            let mut dependencies = blob.iter_dependencies();
            match dependencies
                .try_for_each(|it| self.extend_chain(it.hash, selection, chain, excluded))
            {
                Ok(()) => {
                    excluded.remove(&hash);
                    chain.push(*blob);
                    return Ok(());
                }
                Err(hash) => missing_hash = missing_hash.or(Some(hash)),
            }
            chain.truncate(initial_length);
        }
        Err(missing_hash.unwrap_or(hash))
    }

    /// Adds the payload and its whole chain to `selection`, and returns the added blobs as
    /// [`Self::find_chain`] does.
    pub fn select_chain(
        &self,
        hash: Hash,
        selection: &mut Selection,
    ) -> Result<Vec<StoredBlob>, Hash> {
        let chain = self.find_chain(hash, selection)?;
        selection.extend(chain.iter().map(|blob| (blob.get_payload().hash, *blob)));
        Ok(chain)
    }

    /// Adds the payload and as much of its chain as is available.
    pub fn select_partial_chain(&self, hash: Hash, selection: &mut Selection) {
        if self.select_chain(hash, selection).is_err()
            && let Some(blob) = self.0.get(&hash).and_then(|forms| forms.first())
        {
            selection.insert(hash, *blob);
            blob.iter_dependencies().for_each(|it| self.select_partial_chain(it.hash, selection));
        }
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_types::{BlobRef, StoredForm};

    use super::*;

    const BASE: u8 = 0;

    fn create_reference(index: u8) -> BlobRef {
        BlobRef { hash: Hash([index; 32]), size: 1 }
    }

    fn create_canonical(index: u8) -> StoredBlob {
        StoredBlob::for_payload(create_reference(index))
    }

    fn create_chained(index: u8, reference_index: u8) -> StoredBlob {
        let [payload, base, reference] = [index, BASE, reference_index].map(create_reference);
        let form = StoredForm::Chained { payload, base, reference };
        StoredBlob { hash: Hash([100 + index; 32]), size: 1, form }
    }

    fn find_chain(blobs: &[StoredBlob], index: u8) -> Result<Vec<StoredBlob>, Hash> {
        let forms = Forms::from_iter(blobs.iter().copied());
        forms.find_chain(create_reference(index).hash, &Selection::new())
    }

    #[test]
    fn selects_a_whole_chain_and_names_a_missing_reference() {
        let [base, reference, canonical, unused] = [BASE, 1, 2, 3].map(create_canonical);
        let chained = create_chained(2, 1);
        assert_eq!(
            find_chain(&[chained, base, reference, unused], 2),
            Ok(vec![base, reference, chained])
        );
        assert_eq!(find_chain(&[chained, base], 2), Err(reference.hash));
        assert_eq!(find_chain(&[canonical, chained, base, reference], 2), Ok(vec![canonical]));
    }

    #[test]
    fn takes_another_form_for_a_broken_chain_or_a_cycle() {
        let [base, first, second] = [BASE, 1, 2].map(create_canonical);
        assert_eq!(find_chain(&[create_chained(2, 1), base, second], 2), Ok(vec![second]));
        let cycle = [base, create_chained(2, 1), create_chained(1, 2), first];
        assert_eq!(find_chain(&cycle, 2), Ok(vec![base, first, cycle[1]]));
        assert!(find_chain(&cycle[..3], 2).is_err());
    }
}
