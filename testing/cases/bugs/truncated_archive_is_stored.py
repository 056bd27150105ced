"""A tar archive that is truncated between two entries is stored, and the pool can never get the missing files.

Trigger: the archive of `config.json` and `vocab.txt` ends after the first entry, without an end-of-archive marker.
The control is truncated within the second entry.
Expected: `invalid_payload`, after which the whole archive is accepted, as in the control.
With the bug: 201 with only `config.json`. The whole archive then gives `conflict`, since a pool's files are stored
once.
"""

import io
import tarfile

from write_semantics import *


def check_archive(cluster, is_control):
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w", format=tarfile.GNU_FORMAT) as archive:
        for name, content in [("config.json", b"{}"), ("vocab.txt", b"token\n" * 500)]:
            entry = tarfile.TarInfo(name)
            entry.size = len(content)
            archive.addfile(entry, io.BytesIO(content))
    bodies = [buffer.getvalue()[: 2048 if is_control else 1024], buffer.getvalue()]
    truncated, whole = (cluster.send_request(0, "PUT", f"/v1/pools/{POOL}/files", body) for body in bodies)
    print(f"truncated: {truncated.code or truncated.status}, whole: {whole.code or whole.status}")
    return whole.code is not None


run_case(check_archive, __doc__)
