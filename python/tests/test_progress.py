"""The command line's progress bar."""

import os
import pty
import subprocess
from contextlib import suppress

import numpy as np
from safetensors.numpy import save_file

from product import BINARY_PATH, TIMEOUT_SECONDS, create_environment


def read_terminal_stderr(command):
    """Run `command` with a terminal as its standard error, and return what it wrote there."""
    terminal, child_terminal = pty.openpty()
    environment = create_environment() | {"TERM": "xterm"}
    output = b""
    with subprocess.Popen(command, stderr=child_terminal, env=environment) as process:
        os.close(child_terminal)
        # Linux reports the other end's close as an error.
        with os.fdopen(terminal, "rb", buffering=0) as reader, suppress(OSError):
            while chunk := reader.read(4096):
                output += chunk
    assert process.returncode == 0, output
    return output


def test_draws_a_bar_only_on_a_terminal(cluster, tmp_path):
    base_path, model_path = tmp_path / "base.safetensors", tmp_path / "model.safetensors"
    save_file({"weight": np.ones(1_000_000, np.float32)}, base_path)
    flags = [f"--url={cluster.nodes[0].url}", f"--token={cluster.admin_token}"]
    for arguments in [
        ["pool", "create", "progress", f"--base={base_path}", "--strategy=average"],
        ["pull", "progress", f"--output={model_path}"],
    ]:
        command = [BINARY_PATH, *arguments, *flags]
        assert b" / 4.00 MB" in read_terminal_stderr(command)
        result = subprocess.run(command, capture_output=True, check=True, timeout=TIMEOUT_SECONDS)
        assert result.stderr == b""
