//! Deliberate defects of fsync; see [`mergemesh_types::defects`]. With the feature `defects`, these
//! definitions take precedence over those of the C library, so they cover every caller.

#![cfg_attr(not(feature = "defects"), expect(dead_code, reason = "only type-checked"))]

use std::{ffi::c_char, path::Path};

use mergemesh_types::defects::Defect;

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> extern "C" fn(i32) -> i32;
}

#[cfg_attr(feature = "defects", unsafe(no_mangle))]
extern "C" fn fsync(descriptor: i32) -> i32 {
    const RTLD_NEXT: isize = -1;
    let is_directory = Path::new(&format!("/proc/self/fd/{descriptor}")).is_dir();
    if Defect::SkipFsync.is_active() || is_directory && Defect::SkipDirectoryFsync.is_active() {
        return 0;
    }
    // SAFETY: the C library defines `fsync` with this signature.
    let real_fsync = unsafe { dlsym(RTLD_NEXT, c"fsync".as_ptr()) };
    let attempt_count = if Defect::RetryFailedFsync.is_active() { 10 } else { 1 };
    if (0..attempt_count).any(|_| real_fsync(descriptor) == 0) { 0 } else { -1 }
}

#[cfg_attr(feature = "defects", unsafe(no_mangle))]
extern "C" fn fdatasync(descriptor: i32) -> i32 {
    fsync(descriptor)
}
