"""Pools with a model directory, and a round-robin load balancer."""

from follower_support import *

PROXY_URL = "http://127.0.3.1:8000"
PROXY_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off; client_body_temp_path body; proxy_temp_path proxy; proxy_buffering off; proxy_next_upstream off;
    upstream nodes { %s }
    server { listen 127.0.3.1:8000; location / { proxy_pass http://nodes; } }
}
"""


def start_nginx(cluster):
    """Returns the process of an nginx that balances PROXY_URL over all nodes."""
    config_path = cluster.directory / "nginx.conf"
    config_path.write_text(PROXY_CONFIG % " ".join(f"server {get_url(node)[7:]};" for node in cluster.nodes))
    return subprocess.Popen(["nginx", "-p", cluster.directory, "-e", "nginx.log", "-c", config_path])


def create_python_client(cluster, nodes):
    os.environ.update(create_environment(cluster, nodes), HF_HUB_OFFLINE="1")
    import mergemesh

    return mergemesh.Client()


def create_model_pool(cluster, model, pool="served"):
    """Starts `cluster`, and creates a task_arithmetic pool whose base is the transformers `model`."""
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_ready(cluster.nodes)
    model.save_pretrained(cluster.directory / "base")
    client = create_python_client(cluster, cluster.nodes)
    client.create_pool(pool, cluster.directory / "base", strategy="task_arithmetic")
    return client


def create_directory_pool(cluster):
    """Starts `cluster`, and creates the marker pool `sum` with a config.json, which the reload hooks require."""
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_ready(cluster.nodes)
    base_directory = cluster.directory / "base"
    base_directory.mkdir()
    (base_directory / "model.safetensors").write_bytes(encode_tensors(create_base()))
    (base_directory / "config.json").write_text('{"model_type": "markers"}')
    run_successfully(cluster, [0], "pool", "create", "sum", "--base", base_directory, "--strategy", "task_arithmetic")
    cluster.wait_for_markers(cluster.nodes, [])


def read_header_digest(model):
    return json.loads(model[8 : 8 + struct.unpack("<Q", model[:8])[0]])["__metadata__"]["set_digest"]
