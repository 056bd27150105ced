//! Damaged and forged patches, from a server on loopback.

use std::{fs, time::Duration};

use axum::{
    Router,
    http::{HeaderMap, StatusCode},
};
use mergemesh_client::{Client, ClientConfig, DownloadedModel};
use mergemesh_codec::encode_model_patch;
use mergemesh_tensor::{Dtype, Layout, TensorSpec};
use mergemesh_types::Hash;
use tokio::net::TcpListener;

/// Returns a model of 3 chunks, in which one byte in `step` differs from the others.
fn create_model(step: usize) -> Vec<u8> {
    let spec = TensorSpec { name: "weight".to_owned(), dtype: Dtype::BF16, shape: vec![300_000] };
    let data = (0..600_000).map(|index| 0x3c + u8::from(index % step == 0));
    Layout::new(vec![spec]).unwrap().get_header().iter().copied().chain(data).collect()
}

fn encode_patch(reference: &Vec<u8>, target: &Vec<u8>) -> Vec<u8> {
    let mut patch = Vec::new();
    let append_batch = |batch| {
        patch.extend(batch);
        Ok(())
    };
    encode_model_patch(reference, target, 1, append_batch).unwrap();
    patch
}

/// Pulls `new` over `old`, from a server that answers with `patch` whenever the client has a model.
async fn pull_model(
    old: &[u8],
    new: &[u8],
    patch: Vec<u8>,
    patch_count: &'static str,
) -> DownloadedModel {
    let (hash, model) = (Hash::hash_bytes(new).to_string(), new.to_vec());
    let router = Router::new().fallback(move |request: HeaderMap| async move {
        let headers = [
            ("x-set-digest", hash.clone()),
            ("x-model-hash", hash),
            ("x-patch-count", patch_count.into()),
        ];
        match request.contains_key("if-none-match") {
            true => (StatusCode::IM_USED, headers, patch),
            false => (StatusCode::OK, headers, model),
        }
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    tokio::spawn(axum::serve(listener, router).into_future());
    let config =
        ClientConfig { retry_timeout: Duration::ZERO, ..ClientConfig::new(urls, "token".into()) };

    let (client, directory) = (Client::new(&config).unwrap(), tempfile::tempdir().unwrap());
    let path = directory.path().join("model.safetensors");
    fs::write(&path, old).unwrap();
    let model = client.download_model(&"chat".parse().unwrap(), &Default::default(), &path).await;
    assert!(fs::read(path).unwrap() == new);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    model.unwrap()
}

#[tokio::test]
async fn reports_a_bad_patch_and_downloads_the_model_instead() {
    let [old, new, other] = [14, 22, 26].map(create_model);
    let patch = encode_patch(&old, &new);
    let model = pull_model(&old, &new, patch.clone(), "1").await;
    assert_eq!((model.patched, model.transferred_size), (true, patch.len() as u64));

    let mut flipped = patch.clone();
    flipped[5] ^= 1;
    for (patch, patch_count, expected_cause) in [
        (flipped, "1", "chunk 0: the patched bytes do not match"),
        (patch[..patch.len() - 1].to_vec(), "1", "it ends in chunk 2"),
        (Vec::new(), "1", "it ends in chunk 0"),
        (vec![0xff; 1 << 20], "1", "a frame has 4294967295 bytes"),
        (encode_patch(&other, &new), "1", "chunk 0"),
        // Every checksum of this one is right.
        (encode_patch(&old, &other), "1", "has hash"),
        (patch.clone(), "4000000000", "a chain has 4000000000 patches"),
        (patch.clone(), "none", "a chain has 0 patches"),
    ] {
        let DownloadedModel { patched, patch_error, .. } =
            pull_model(&old, &new, patch, patch_count).await;
        assert!(
            !patched && patch_error.as_ref().unwrap().contains(expected_cause),
            "{patch_error:?}"
        );
    }
}
