"""The cache of the compiled kernel can be damaged, unwritable or shared."""

import fcntl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from retrycheck.search.native import loader, object_files, self_test
from retrycheck.search.native.object_files import load_cached_object
from tests.support.models import REPOSITORY_ROOT
from tests.support.runs import run_command

DAMAGES = {
    "empty": lambda content: b"",
    "truncated": lambda content: content[:-1],
    "changed": lambda content: b"x" + content[1:],
}


@pytest.mark.parametrize("damage", DAMAGES.values(), ids=DAMAGES)
def test_a_damaged_object_is_compiled_again(damage, tmp_path):
    path = tmp_path / "kernel" / "object.o"
    assert load_cached_object(path, lambda: b"first") == b"first"
    path.write_bytes(damage(path.read_bytes()))
    assert load_cached_object(path, lambda: b"second") == b"second"
    assert load_cached_object(path, lambda: b"third") == b"second"


def test_concurrent_loads_compile_once(tmp_path):
    compilations = []

    def compile_object():
        compilations.append(b"code")
        time.sleep(0.1)
        return b"code"

    with ThreadPoolExecutor(8) as pool:
        objects = list(
            pool.map(load_cached_object, [tmp_path / "object.o"] * 8, [compile_object] * 8)
        )
    assert (objects, compilations) == ([b"code"] * 8, [b"code"])


@pytest.mark.timeout(60)
def test_load_does_not_wait_for_ever_for_a_compilation_that_is_paused(tmp_path, monkeypatch):
    monkeypatch.setattr(object_files, "_LOCK_TIMEOUT_SECONDS", 0.1, raising=False)
    with (path := tmp_path / "object.o").open("ab") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert load_cached_object(path, lambda: b"code") == b"code"
    assert path.read_bytes() == b""


def test_check_needs_no_writable_cache_and_ignores_the_working_directory(tmp_path, monkeypatch):
    (tmp_path / "numba.py").write_text("raise SystemExit(9)")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "numba.py"))
    result = run_command("check", REPOSITORY_ROOT / "examples" / "double_charge.yaml", cwd=tmp_path)
    assert result.returncode == 1
    assert "cannot cache the kernel" in result.stderr


def test_packaged_object_is_used_only_for_its_source(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    source_path = tmp_path / "kernel" / "steps.py"
    source_path.parent.mkdir()
    source_path.write_text("first")
    monkeypatch.setattr(object_files, "_SEARCH_DIRECTORY", tmp_path)
    monkeypatch.setattr(object_files, "_PACKAGED_DIRECTORY", tmp_path)
    monkeypatch.setattr(object_files, "_compile_object", lambda name: f"packaged {name}".encode())
    for path, content in object_files.build_packaged_objects().items():
        path.write_bytes(content)
    monkeypatch.setattr(object_files, "_compile_object", lambda _: b"compiled")
    for processor in ("generic", object_files.select_processor()):
        assert object_files.load_object(processor) == f"packaged {processor}".encode()
    source_path.write_text("second")
    assert object_files.load_object("generic") == b"compiled"


def test_code_that_fails_its_self_test_is_refused(monkeypatch):
    monkeypatch.delenv("RETRYCHECK_KERNEL", raising=False)
    engine = loader._create_engine()
    monkeypatch.setattr(self_test, "add_wrapping", lambda left, right: left + right + 1)
    with pytest.raises(RuntimeError, match="failed its self-test"):
        loader.verify_engine(engine)
