
// Appended to crates/types.

pub fn get_defect_path(name: &str) -> std::path::PathBuf {
    let directory = std::env::args().skip_while(|argument| argument != "--data-dir").nth(1);
    std::path::PathBuf::from(directory.unwrap_or_default()).with_extension(name)
}

pub fn is_defect_active(name: &str) -> bool {
    get_defect_path(name).exists()
}

/// The tensor data that replaces that of the next model file.
pub static DEFECTIVE_MODEL_DATA: std::sync::Mutex<Option<Vec<u8>>> = std::sync::Mutex::new(None);
