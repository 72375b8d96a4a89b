import os

# NumPy would otherwise start one OpenBLAS thread for each core in every test process.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# `check` of a large model would leave a process behind, and `main` would fork the test's own.
os.environ["RETRYCHECK_RESIDENT_SECONDS"] = "0"

import pytest

from tests.tiers import get_tier, spread_long_tests


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        item.add_marker(get_tier(item.nodeid, item.fixturenames))
    if process_count := int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 0)):
        items[:] = spread_long_tests(items, process_count)


@pytest.fixture(autouse=True)
def isolate_user_environment(tmp_path_factory, monkeypatch):
    """Give each test an empty result cache and log, and no server or token of the user."""
    monkeypatch.setenv("RETRYCHECK_CACHE_DIR", str(tmp_path_factory.mktemp("cache")))
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
    monkeypatch.delenv("RETRYCHECK_SERVER", raising=False)
    monkeypatch.delenv("RETRYCHECK_TOKEN", raising=False)
