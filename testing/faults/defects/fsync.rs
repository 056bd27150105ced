
// Appended to the binary. These definitions take precedence over those of the C library.

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const std::ffi::c_char) -> extern "C" fn(i32) -> i32;
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: i32) -> i32 {
    const RTLD_NEXT: isize = -1;
    let is_directory = std::path::Path::new(&format!("/proc/self/fd/{descriptor}")).is_dir();
    if is_active("skip-fsync") || is_directory && is_active("skip-directory-fsync") {
        return 0;
    }
    // SAFETY: the C library defines `fsync` with this signature.
    let real_fsync = unsafe { dlsym(RTLD_NEXT, c"fsync".as_ptr()) };
    let attempt_count = if is_active("retry-failed-fsync") { 10 } else { 1 };
    if (0..attempt_count).any(|_| real_fsync(descriptor) == 0) { 0 } else { -1 }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: i32) -> i32 {
    fsync(descriptor)
}
