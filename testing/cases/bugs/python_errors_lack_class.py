"""Two ordinary faults of `Client.push` raise none of the documented error classes.

Promise: docs/reference/python.md: "Each error is a `MergemeshError`", of a class in its table.
Trigger: the temporary copy of a state dict cannot be written (a file size limit stands in for a full TMPDIR); and a
proxy closes an upload's other connections, with a retry timeout of 0. The control has neither. Needs the project's
Python package on the path.
Expected: `ClientError`, and `UnavailableError` or `OutcomeUnknownError`.
With the bug: `SafetensorError`, and the base class `MergemeshError` with the code `request_timeout`.
"""

import resource

from client_support import *


def run_test(is_control):
    import mergemesh

    with Cluster(3) as cluster:
        start_cluster(cluster)
        os.environ.update(create_environment(cluster, [0]))
        generator, errors = np.random.default_rng(0), {}
        base, delta = ({"weight": generator.standard_normal(8 << 20, "f4") * np.float32(scale)} for scale in (1, 0.01))
        mergemesh.Client().create_pool("chat", base, strategy="average")
        stripe_threads = set()

        def close_stripes(data):
            if threading.current_thread() in stripe_threads:
                return is_control
            if data.startswith(b"PUT /v1/uploads/"):
                stripe_threads.add(threading.current_thread())

        def record_error(fault, client):
            try:
                client.push("chat", delta)
            except Exception as error:
                errors[fault] = error

        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, limits if is_control else (1 << 20, limits[1]))
        record_error("full TMPDIR", mergemesh.Client())
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        record_error(
            "closed connections", mergemesh.Client(TcpProxy(0, on_request=close_stripes).url, retry_timeout_seconds=0)
        )
        print({fault: f"{type(error).__name__}: {error}"[:130] for fault, error in errors.items()})
        return [
            f"{fault} raised {type(error).__name__}"
            for fault, error in errors.items()
            if type(error) is mergemesh.MergemeshError or not isinstance(error, mergemesh.MergemeshError)
        ]


run_script(run_test)
