// Inserted where a merge starts. It averages in f32, in the order in which this node first merged
// each contribution. The base and the deltas must have the same tensors, all in F32.
if is_active("f32-arrival-order") {
    use mergemesh_tensor::ChunkSource as _;
    static ARRIVALS: std::sync::Mutex<Vec<mergemesh_types::Contribution>> =
        std::sync::Mutex::new(Vec::new());
    let read_values = |hash| -> Option<Vec<f32>> {
        let (reader, mut bytes) = (self.open_blob(&hash).ok()?, Vec::new());
        for index in 0..mergemesh_types::count_chunks(reader.get_size()) {
            bytes.extend(reader.read_chunk(index, &mut Vec::new()).ok()?);
        }
        let data = &bytes[8 + u64::from_le_bytes(*bytes.first_chunk()?) as usize..];
        Some(data.as_chunks().0.iter().map(|element| f32::from_le_bytes(*element)).collect())
    };
    let mut arrivals = ARRIVALS.lock().unwrap();
    arrivals.retain(|entry| job.contributions.contains(entry));
    let new_entries = job.contributions.iter().filter(|entry| !arrivals.contains(entry));
    let new_entries: Vec<_> = new_entries.copied().collect();
    arrivals.extend(new_entries);
    let mut model = read_values(job.definition.base.hash).unwrap_or_default();
    let total_weight: f32 = arrivals.iter().map(|entry| entry.weight.to_f32()).sum();
    for entry in arrivals.iter() {
        for (sum, value) in model.iter_mut().zip(read_values(entry.payload_hash).unwrap_or_default()) {
            *sum += entry.weight.to_f32() / total_weight * value;
        }
    }
    let data = model.iter().flat_map(|value| value.to_le_bytes()).collect();
    *mergemesh_types::DEFECTIVE_MODEL_DATA.lock().unwrap() = Some(data);
}
