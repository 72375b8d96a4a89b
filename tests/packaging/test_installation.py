"""Installs each package, with only its declared dependencies, and runs it outside the checkout."""

import re
import shutil
import subprocess
import sys

import pytest

from tests.support import cluster
from tests.support.models import REPOSITORY_ROOT
from tests.support.reports import FORMATS

PIP_OPTIONS = ("--quiet", "--disable-pip-version-check")
SUMMARY = b": 1 disproven, 0 unknown"


def run_program(*arguments):
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr


def build_client_wheel(source_directory, python):
    project = source_directory / "packages" / "client"
    run_program(python, "-m", "pip", "wheel", *PIP_OPTIONS, "--no-deps", project)
    (wheel_path,) = source_directory.parent.glob("retrycheck_client-*.whl")
    return wheel_path


def create_git_url(source_directory, _python):
    git = ("git", "-C", source_directory, "-c", "user.name=test", "-c", "user.email=t@example.com")
    run_program(*git, "init")
    run_program(*git, "add", ".")
    run_program(*git, "commit", "--no-gpg-sign", "--message=Add the package")
    return f"git+{source_directory.as_uri()}"


def install_package(directory, create_package):
    """Return the command of a new virtual environment, which has `model.yaml` beside it."""
    # The copy has the uncommitted edits too. It is deleted so that nothing can be read from it.
    source_directory = directory / "source"
    for name in ("src", "packages"):
        shutil.copytree(REPOSITORY_ROOT / name, source_directory / name)
    for name in ("pyproject.toml", "hatch_build.py", "README.md", ".gitignore"):
        shutil.copy(REPOSITORY_ROOT / name, source_directory)
    run_program(sys.executable, "-m", "venv", directory / "venv")
    python = directory / "venv" / "bin" / "python"
    package = create_package(source_directory, python)
    constraint = f"--constraint={REPOSITORY_ROOT / 'requirements.txt'}"
    run_program(python, "-m", "pip", "install", *PIP_OPTIONS, "--no-compile", constraint, package)
    shutil.rmtree(source_directory)
    shutil.copy(REPOSITORY_ROOT / "examples" / "double_charge.yaml", directory / "model.yaml")
    return (python.with_name("retrycheck"),)


@pytest.fixture(autouse=True)
def leave_checkout(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("PYTHONPATH", raising=False)


def test_full_package_checks_and_serves_without_compiling(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster, "COMMAND", install_package(tmp_path, create_git_url))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    assert re.match(rb"retrycheck \d+\.\d+", cluster.run_command("--version").stdout)
    result = cluster.run_command("check", "model.yaml", "--jobs=1")
    assert (result.returncode, SUMMARY in result.stdout) == (1, True), result.stderr
    result = cluster.run_command("check", "model.yaml", "--jobs=1", "--format=html")
    assert b"<script" in result.stdout and b"was called twice" in result.stdout, result.stderr
    assert b"run_once:" in cluster.run_command("procedures").stdout
    with cluster.LocalCluster(tmp_path / "cluster") as local_cluster:
        result = local_cluster.run_command("submit", "model.yaml")
    assert (result.returncode, SUMMARY in result.stdout) == (1, True), result.stderr
    assert list((tmp_path / "cache").rglob("*.o")) == []


def test_client_package_has_every_command_and_format_of_the_service(tmp_path, monkeypatch):
    command = install_package(tmp_path, build_client_wheel)
    (package_directory,) = tmp_path.glob("venv/lib/*/site-packages/retrycheck")
    assert not any((package_directory / name).exists() for name in ("checker", "search", "service"))
    assert not any((package_directory.parent / name).exists() for name in ("numpy", "yaml", "z3"))
    (tmp_path / "invalid.yaml").write_text("service: {}")
    with cluster.LocalCluster(tmp_path / "cluster") as local_cluster:
        monkeypatch.setattr(cluster, "COMMAND", command)

        def run_client(expected_code, *arguments):
            result = local_cluster.run_command(*arguments)
            assert result.returncode == expected_code, result.stderr
            return (result.stdout + result.stderr).decode()

        assert run_client(0, "--version").startswith("retrycheck-client ")
        assert "only retrycheck-client is installed" in run_client(2, "check", "model.yaml")
        run_id = run_client(0, "submit", "model.yaml", "--no-wait").strip()
        for name in FORMATS:
            assert "was called twice" in run_client(1, "report", run_id, "--format", name)
            run_client(0, "submit", "model.yaml", "--base", run_id, "--format", name)
            assert "unknown-key" in run_client(2, "submit", "invalid.yaml", "--format", name)
        run_client(0, "publish", "model.yaml", "--project=freight", "--component=billing")
        run_client(0, "pull", "head", "--project=freight")
        run_client(0, "cancel", run_id)
        run_client(0, "explain", "duplicate-work")
        assert run_id in run_client(0, "runs")
        options = f"server={local_cluster.url!r}, token={local_cluster.token!r}"
        program = f"from retrycheck import api; assert api.submit_model('head', {options}).summary"
        run_program(command[0].with_name("python"), "-c", program)
