//! The bytes of one file, as shared pages, so that an fsync takes its snapshot without copying.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, LazyLock},
};

pub const PAGE_SIZE: u64 = 4096;

pub type Page = Arc<[u8; PAGE_SIZE as usize]>;

static ZERO_PAGE: LazyLock<Page> = LazyLock::new(|| Arc::new([0; _]));

#[derive(Clone, Default)]
pub struct Content {
    pub size: u64,
    /// The allocated pages by index. A missing page is a hole.
    pub pages: BTreeMap<u64, Page>,
}

pub fn get_page_indexes(range: &Range<u64>) -> Range<u64> {
    range.start / PAGE_SIZE..range.end.div_ceil(PAGE_SIZE)
}

/// Splits `range` into (page index, range within the page, range relative to `range.start`).
fn split_range(range: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    get_page_indexes(&range).map(move |index| {
        let page_start = index * PAGE_SIZE;
        let (start, end) = (range.start.max(page_start), range.end.min(page_start + PAGE_SIZE));
        let subtract = |origin: u64| (start - origin) as usize..(end - origin) as usize;
        (index, subtract(page_start), subtract(range.start))
    })
}

impl Content {
    pub fn get_page(&self, index: u64) -> &Page {
        self.pages.get(&index).unwrap_or(&ZERO_PAGE)
    }

    pub fn read_bytes(&self, offset: u64, length: u64) -> Vec<u8> {
        let range = offset.min(self.size)..(offset + length).min(self.size);
        let mut bytes = vec![0; (range.end - range.start) as usize];
        for (index, in_page, in_bytes) in split_range(range) {
            bytes[in_bytes].copy_from_slice(&self.get_page(index)[in_page]);
        }
        bytes
    }

    pub fn find_bytes(&self, needle: &[u8]) -> Vec<u64> {
        let bytes = self.read_bytes(0, self.size);
        memchr::memmem::find_iter(&bytes, needle).map(|offset| offset as u64).collect()
    }

    pub fn write_bytes(&mut self, offset: u64, bytes: &[u8]) {
        let range = offset..offset + bytes.len() as u64;
        self.size = self.size.max(range.end);
        for (index, in_page, in_bytes) in split_range(range) {
            Arc::make_mut(self.allocate_page(index))[in_page].copy_from_slice(&bytes[in_bytes]);
        }
    }

    pub fn allocate_page(&mut self, index: u64) -> &mut Page {
        self.pages.entry(index).or_insert_with(|| ZERO_PAGE.clone())
    }

    /// Zeroes `range`, and frees the pages that lie within it. Returns the indexes that changed.
    pub fn punch_hole(&mut self, range: Range<u64>) -> Vec<u64> {
        let indexes: Vec<u64> = self.pages.range(get_page_indexes(&range)).map(|p| *p.0).collect();
        for &index in &indexes {
            let page_start = index * PAGE_SIZE;
            let start = range.start.saturating_sub(page_start) as usize;
            let end = (range.end - page_start).min(PAGE_SIZE) as usize;
            if end - start == PAGE_SIZE as usize {
                self.pages.remove(&index);
            } else {
                Arc::make_mut(self.allocate_page(index))[start..end].fill(0);
            }
        }
        indexes
    }

    /// Returns the indexes of the pages that changed.
    pub fn set_size(&mut self, size: u64) -> Vec<u64> {
        let is_shrinking = size < std::mem::replace(&mut self.size, size);
        if is_shrinking { self.punch_hole(size..u64::MAX) } else { Vec::new() }
    }
}
