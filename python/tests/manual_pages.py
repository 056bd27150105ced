"""Runs the code blocks of the manual's pages.

The words after a block's opening fence decide what happens to it:

- `sh` and `python` blocks run. Variables last from one block to the next.
- A block with `file=NAME` is saved under that name.
- A block with `untested` needs something that a test lacks, such as root or another machine.

A shell line that ends with `# fails: CODE` must fail with that error code.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
from contextlib import chdir, suppress
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

from markdown_it import MarkdownIt

from product import BINARY_PATH, REPOSITORY_ROOT, TIMEOUT_SECONDS, create_environment

MANUAL_DIRECTORY = REPOSITORY_ROOT / "docs"
# `allexport` and `env` pass every variable on to the next block.
SCRIPT_TEMPLATE = """set -euo pipefail -o allexport
expect_error() {{
    local result
    result=$("${{@:2}}" --json) && return 1
    echo "$result" | tee /dev/stderr | jq -e --arg code "$1" '.error.code == $code'
}}
{code}
env -0 >{environment_path}
"""


@dataclass(frozen=True)
class Block:
    heading: str
    language: str
    file_name: str | None
    code: str


def list_blocks(page_name):
    tokens = MarkdownIt().parse((MANUAL_DIRECTORY / page_name).read_text(encoding="utf-8"))
    blocks, heading = [], ""
    for index, token in enumerate(tokens):
        if token.type == "heading_open":
            heading = tokens[index + 1].content
        elif token.type == "fence" and not token.info.endswith(" untested"):
            language, _, file_name = token.info.partition(" file=")
            blocks.append(Block(heading, language, file_name or None, token.content))
    return blocks


def create_shell_environment():
    search_path = [BINARY_PATH.parent, Path(sys.executable).parent, os.environ["PATH"]]
    return create_environment() | {
        "PATH": os.pathsep.join(map(str, search_path)),
        "MERGEMESH_BINARY": str(BINARY_PATH),
        "MERGEMESH_RETRY_TIMEOUT": f"{TIMEOUT_SECONDS}s",
        "HF_HUB_ETAG_TIMEOUT": str(TIMEOUT_SECONDS),
        "NO_PROXY": "127.0.0.0/8,localhost",
    }


class Page:
    """A reader who works through one page in `directory`. Every block must have run on exit."""

    def __init__(self, page_name, directory, environment):
        self.directory, self.environment = directory, dict(environment)
        self.python_variables = {}
        self._pending_blocks = list_blocks(page_name)
        self._process_group_ids = []

    def __enter__(self):
        return self

    def __exit__(self, error_type, *_):
        for group_id in self._process_group_ids:
            with suppress(ProcessLookupError):
                os.killpg(group_id, signal.SIGKILL)
        assert error_type or self._pending_blocks == []

    def run_through(self, heading):
        """Run the blocks up to the last one under `heading`, and return the shell's output."""
        headings = [block.heading for block in self._pending_blocks]
        block_count = len(headings) - headings[::-1].index(heading)
        return "".join(self._run_block(self._pending_blocks.pop(0)) for _ in range(block_count))

    def _run_block(self, block):
        if block.file_name:
            (self.directory / block.file_name).write_text(block.code)
        elif block.language == "python":
            self.run_python(block.code)
        else:
            assert block.language == "sh", block
            pattern = r"^(.*?) +# fails: (\w+)$"
            return self.run_shell(re.sub(pattern, r"expect_error \2 \1", block.code, flags=re.M))
        return ""

    def run_python(self, code):
        """Run `code` in this process, which has already spent the seconds of importing torch."""
        with chdir(self.directory), mock.patch.dict(os.environ, self.environment):
            exec(code, self.python_variables)

    def run_shell(self, code):
        # A pipe would stay open for as long as a background job runs.
        with tempfile.TemporaryFile("w+") as output, tempfile.NamedTemporaryFile("r") as variables:
            script = SCRIPT_TEMPLATE.format(code=code, environment_path=variables.name)
            options = {"cwd": self.directory, "env": self.environment, "process_group": 0}
            process = subprocess.Popen(["bash", "-c", script], stdout=output, **options)
            self._process_group_ids.append(process.pid)
            status = process.wait(5 * TIMEOUT_SECONDS)
            # An empty group's id may be reused, so only groups with background jobs are kept.
            try:
                os.killpg(process.pid, 0)
            except ProcessLookupError:
                self._process_group_ids.pop()
            output.seek(0)
            text = output.read()
            print(text)
            assert status == 0, code
            entries = variables.read().split("\0")[:-1]
        self.environment = dict(entry.split("=", 1) for entry in entries)
        return text

    def query(self, arguments):
        """Run `mergemesh` with the shell words `arguments`, and return its JSON result."""
        return json.loads(self.run_shell(f"mergemesh {arguments} --json"))
