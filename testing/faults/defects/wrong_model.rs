// Inserted where a model file is complete. It changes the tensor data and hashes the file again,
// so that the node's own verification passes.
let mut blob_hash = blob_hash;
let data = mergemesh_types::DEFECTIVE_MODEL_DATA.lock().unwrap().take();
let is_wrong_once =
    std::fs::remove_file(mergemesh_types::get_defect_path("wrong-model-once")).is_ok();
if data.is_some() || is_wrong_once || is_active("wrong-model") {
    let mut bytes = vec![0; self.blob_size as usize];
    self.file.read_exact_at(&mut bytes, 0)?;
    let size = bytes.len();
    match data {
        Some(data) => bytes[size - data.len()..].copy_from_slice(&data),
        None => bytes[size - 4] ^= 1,
    }
    for (index, chunk) in (0..).zip(bytes.chunks(mergemesh_types::CHUNK_SIZE)) {
        self.write_chunk(index, chunk, &hash_chunk(self.blob_size, index, chunk))?;
    }
    blob_hash = Hash::hash_bytes(&bytes);
}
