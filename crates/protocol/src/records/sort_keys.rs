//! Presents the sorted record keys to negentropy without a copy.

use mergemesh_types::Hash;
use negentropy::{Bound, Id, Item, NegentropyStorageBase};

pub(super) struct SortKeys<'a>(pub &'a [(u64, Hash)]);

fn convert_key((timestamp, id): &(u64, Hash)) -> Item {
    Item::with_timestamp_and_id(*timestamp, Id::from_byte_array(id.0))
}

impl NegentropyStorageBase for SortKeys<'_> {
    fn size(&self) -> Result<usize, negentropy::Error> {
        Ok(self.0.len())
    }

    fn get_item(&self, index: usize) -> Result<Option<Item>, negentropy::Error> {
        Ok(self.0.get(index).map(convert_key))
    }

    fn iterate(
        &self,
        begin: usize,
        end: usize,
        visit: &mut dyn FnMut(Item, usize) -> Result<bool, negentropy::Error>,
    ) -> Result<(), negentropy::Error> {
        for (key, index) in
            self.0.get(begin..end).ok_or(negentropy::Error::BadRange)?.iter().zip(begin..)
        {
            if !visit(convert_key(key), index)? {
                break;
            }
        }
        Ok(())
    }

    fn find_lower_bound(&self, first: usize, last: usize, bound: &Bound) -> usize {
        first + self.0[first..last].partition_point(|key| convert_key(key) < bound.item)
    }
}
