"""The metrics, the logs and the OpenAPI document, read by their formats' standard parsers."""

import json
import re

import jsonschema
import numpy as np
import pytest
from openapi_spec_validator import validate
from prometheus_client.openmetrics.parser import text_string_to_metric_families
from safetensors.numpy import save

from product import REPOSITORY_ROOT, start_cluster, wait_until

PUSH_PATH = "/v1/pools/chat/contributions"


def create_checkpoint(value):
    return save({"weight": np.full(16, value, np.float32)})


@pytest.fixture(scope="module")
def monitored_cluster(tmp_path_factory):
    """Three nodes. Node 0 has acknowledged a pool and a push, and has rejected one push."""
    directory = tmp_path_factory.mktemp("monitoring")
    with start_cluster(directory, 3, environment={"MERGEMESH_LOG_FORMAT": "json"}) as cluster:
        http = cluster.nodes[0].http
        http.put("/v1/pools/chat?strategy=average", content=create_checkpoint(1)).raise_for_status()
        http.post(PUSH_PATH, content=create_checkpoint(2)).raise_for_status()
        assert http.post(PUSH_PATH, content=create_checkpoint(np.nan)).status_code == 422
        wait_until(
            lambda: http.get("/v1/pools/chat/version").json(),
            lambda version: version.get("contribution_count") == 1,
        )
        yield cluster


def get_samples(node):
    families = text_string_to_metric_families(node.http.get("/metrics").text)
    samples = (sample for family in families for sample in family.samples)
    return {(sample.name, *sample.labels.values()): sample.value for sample in samples}


def test_metrics_count_writes_and_versions(monitored_cluster):
    node = monitored_cluster.nodes[0]
    samples = get_samples(node)
    version = node.http.get("/v1/pools/chat/version").json()
    expected = {
        ("mergemesh_writes_total", "acknowledged"): 2,
        ("mergemesh_writes_total", "rejected"): 1,
        ("mergemesh_writes_total", "refused"): 0,
        ("mergemesh_publish_latency_seconds_count",): 1,
        ("mergemesh_publish_latency_seconds_bucket", "+Inf"): 1,
        ("mergemesh_cross_region_payload_bytes_total", "sent"): 0,
        ("mergemesh_publish_lag_seconds", "chat"): 0,
        ("mergemesh_published_versions_total",): version["sequence"],
        ("mergemesh_served_digest", "chat"): int(version["set_digest"][:12], 16),
    }
    assert {key: samples.get(key) for key in expected} == expected
    available_size = samples[("mergemesh_disk_available_bytes",)]
    assert 0 < available_size < samples[("mergemesh_disk_size_bytes",)]


def test_nodes_export_one_fleet_id(monitored_cluster):
    keys = [key for node in monitored_cluster.nodes for key in get_samples(node)]
    fleet_ids = [key[1] for key in keys if key[0] == "mergemesh_fleet_info"]
    assert fleet_ids == [fleet_ids[0]] * 3


def test_alerts_and_documentation_name_existing_metrics(monitored_cluster):
    # A channel's series exist once the node has read its manifest, which the listing waits for.
    http = monitored_cluster.nodes[0].http
    http.post("/v1/pools/chat/channels/staging").raise_for_status()
    assert http.get("/v1/pools/chat/channels/staging").json()["rollback"] == "possible"
    names = {key[0] for key in get_samples(monitored_cluster.nodes[0])}
    names |= {name.removesuffix("_bucket") for name in names}
    # These have no series on a healthy node.
    source = (REPOSITORY_ROOT / "crates/http/src/metrics.rs").read_text()
    for name in ["unavailable_payload", "channel_retractions", "base_retracted"]:
        assert f'registry.register("{name}"' in source
        names.add(f"mergemesh_{name}")
    # This needs HTTPS, so the system tests `keys` read it.
    assert 'register_with_unit("certificate_expiry_timestamp"' in source
    names.add("mergemesh_certificate_expiry_timestamp_seconds")
    for path in ["deploy/alerts.yml", "docs/reference/monitoring.md", "docs/operations/monitor.md"]:
        text = (REPOSITORY_ROOT / path).read_text()
        mentioned = set(re.findall(r"mergemesh_\w+", text))
        assert mentioned
        assert mentioned - names == set()


def test_log_names_the_team_and_the_outcome_of_each_write(monitored_cluster):
    log = (monitored_cluster.cluster_key_file.parent / "node-0.log").read_text()
    entries = [json.loads(line) for line in log.splitlines()]
    entries = [entry for entry in entries if entry.get("path") == PUSH_PATH]
    pushes = [entry for entry in entries if entry["message"] == "request"]
    starts = [entry for entry in entries if entry["message"] == "started a write"]
    assert [entry["token_id"] for entry in starts] == [entry["token_id"] for entry in pushes]
    outcomes = [(entry["team"], entry["status"], entry.get("error_code")) for entry in pushes]
    assert outcomes == [("admin", 201, None), ("admin", 422, "invalid_payload")]
    assert monitored_cluster.admin_token not in log


def test_log_names_the_token_of_each_push(monitored_cluster):
    log = (monitored_cluster.cluster_key_file.parent / "node-0.log").read_text()
    entries = {entry["message"]: entry for entry in map(json.loads, reversed(log.splitlines()))}
    contribution = monitored_cluster.nodes[0].http.get(PUSH_PATH).json()["contributions"][0]
    for message, field in [
        ("pushed a contribution", "contribution_id"),
        ("started to replicate a push", "payload_hash"),
    ]:
        assert entries[message]["token_id"] == entries["started a write"]["token_id"]
        assert entries[message][field] == contribution[field]


def test_openapi_document_is_valid_and_lists_the_documented_requests(monitored_cluster):
    document = monitored_cluster.nodes[0].http.get("/openapi.json").json()
    validate(document)
    manual = (REPOSITORY_ROOT / "docs/reference/http-api.md").read_text()
    requests = re.findall(r"`(GET|HEAD|PUT|POST|DELETE) (/[^`?]*)", manual)
    assert len(requests) > 20
    for method, path in requests:
        if path != "/v1/payloads":
            assert method.lower() in document["paths"].get(path, {}), f"{method} {path}"


def test_responses_match_their_openapi_schemas(monitored_cluster):
    http = monitored_cluster.nodes[0].http
    document = http.get("/openapi.json").json()
    entry = http.get(PUSH_PATH).json()["contributions"][0]
    identifiers = {
        "contribution_id": entry["contribution_id"],
        "team": "admin",
        "action": "retract",
    }
    http.post("/v1/pools/chat/channels/production").raise_for_status()
    success_count = 0
    for path, item in document["paths"].items():
        responses = item.get("get", {}).get("responses", {})
        if "application/json" not in responses.get("200", {}).get("content", {}):
            continue
        response = http.get(
            path.format(pool="chat", revision="main", name="production", **identifiers)
        )
        described = responses.get(str(response.status_code), responses["default"])
        schema = described["content"]["application/json"]["schema"]
        jsonschema.validate(response.json(), {**schema, "components": document["components"]})
        success_count += response.is_success
    assert success_count >= 10
