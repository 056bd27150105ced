import shutil

import pytest

pytest.register_assert_rewrite("manifests", "manual_pages", "product")

from product import BINARY_PATH, start_cluster  # noqa: E402


@pytest.fixture(scope="session", autouse=True)
def _configure_package(tmp_path_factory):
    cache_directory = tmp_path_factory.mktemp("cache")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("MERGEMESH_BINARY", str(BINARY_PATH))
        patch.setenv("MERGEMESH_CACHE_DIR", str(cache_directory))
        yield
    shutil.rmtree(cache_directory)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Five nodes in two regions, shared by all tests, so each test needs its own pool name."""
    data_directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(data_directory, node_count=5, region_count=2) as running_cluster:
        yield running_cluster
    # pytest retains temporary directories. The logs are small and help to diagnose a failure.
    for path in data_directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
