//! The memory of concurrent decodings.

use std::{fs, io, sync::Arc, thread};

use mergemesh_codec::{EncodeOptions, Factors, PayloadSource, encode_payload};
use mergemesh_tensor::{ChunkSource, Dtype, Layout, TensorSpec};
use mergemesh_types::Hash;

use crate::support::*;

const WIDTH: usize = 2048;
const RANK: usize = 512;
const UPLOAD_COUNT: usize = 64;

/// An adapter whose factors are 8 MiB of zeros, which encode to under 2 KB.
struct ZeroAdapter(Layout);

impl ChunkSource for ZeroAdapter {
    fn get_size(&self) -> u64 {
        self.0.get_size()
    }

    fn read_chunk<'a>(&'a self, _: u32, _: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl PayloadSource for ZeroAdapter {
    fn get_layout(&self) -> &Layout {
        &self.0
    }

    fn get_rank(&self, _: usize) -> Option<usize> {
        Some(RANK)
    }

    fn load_factors(&self, _: usize) -> io::Result<Arc<Factors>> {
        let values = vec![0.0; WIDTH * RANK];
        Ok(Arc::new(Factors::new(values.clone(), &values, RANK, 1.0)))
    }
}

#[test]
fn concurrent_uploads_of_large_factors_take_the_memory_of_a_few() {
    let cluster = TestCluster::start();
    let base = serialize_tensors(&[("weight", &[WIDTH, WIDTH], &vec![1.0; WIDTH * WIDTH])]);
    fs::write(cluster.get_path("base.safetensors"), base).unwrap();
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
    cluster.wait_for_contribution_count(0);
    let spec =
        TensorSpec { name: "weight".into(), dtype: Dtype::F32, shape: vec![WIDTH as u64; 2] };
    let (adapter, mut body) = (ZeroAdapter(Layout::new(vec![spec]).unwrap()), Vec::new());
    encode_payload(&adapter, Hash([7; 32]), &EncodeOptions::default(), &mut body).unwrap();

    let initial_mib = cluster.read_peak_memory_mib(0);
    thread::scope(|scope| {
        for _ in 0..UPLOAD_COUNT {
            let request = cluster.build_request(0, "POST /v1/pools/chat/contributions");
            let request = request.body(body.clone());
            scope.spawn(|| assert_error(request, 422, "invalid_payload", "the payload hash"));
        }
    });
    let growth_mib = cluster.read_peak_memory_mib(0) - initial_mib;
    assert!(growth_mib < 256, "the peak memory grew by {growth_mib} MiB");
}
