"""`check` of a large model leaves a process that answers the next one."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import psutil
import pytest
import yaml

from retrycheck.cli.destinations import FORMATS
from tests.support.blocked_models import EDITS, create_blocked_document
from tests.support.cluster import COMMAND, is_running, kill_process_tree, wait_until
from tests.support.models import REPOSITORY_ROOT
from tests.support.nodes import get_causes

PADDING = "# padding\n" * 110_000


class Workspace:
    def __init__(self, directory, runtime_directory):
        self.directory = directory
        self.address = Path(runtime_directory, f"retrycheck-resident-{os.getuid()}", "socket")
        self.environment = {
            "XDG_RUNTIME_DIR": runtime_directory,
            "RETRYCHECK_RESIDENT_SECONDS": "600",
            "RETRYCHECK_CACHE_DIR": str(directory / "cache"),
        }

    def write_model(self, name, edit=lambda _: None):
        document = create_blocked_document(sender_count=2, receiver_count=10)
        edit(document["services"])
        (self.directory / name).mkdir(exist_ok=True)
        (self.directory / name / "padding.yaml").write_text(PADDING)
        (self.directory / name / "model.yaml").write_text(yaml.safe_dump(document))

    def start_check(self, *arguments, **variables):
        return subprocess.Popen(
            [*COMMAND, "check", "--jobs=1", *arguments],
            cwd=self.directory,
            env=os.environ | self.environment | {"PYTHONPROFILEIMPORTTIME": "1"} | variables,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def run_check(self, *arguments, **variables):
        """Return the exit code and the output, and whether the command imported the checker."""
        process = self.start_check(*arguments, **variables)
        stdout, stderr = process.communicate()
        notices = [line for line in stderr.splitlines() if not line.startswith("import time:")]
        return (process.returncode, stdout, notices), "retrycheck.pipeline.run" in stderr

    def list_processes(self):
        """The resident process is the only one whose socket has `address`."""
        paths = {(c.laddr, c.pid) for c in psutil.net_connections("unix")}
        return [psutil.Process(pid) for path, pid in paths if pid and path == str(self.address)]


@pytest.fixture
def workspace(tmp_path):
    # The path of a socket holds about 100 bytes.
    with tempfile.TemporaryDirectory(dir="/tmp") as runtime_directory:
        workspace = Workspace(tmp_path, runtime_directory)
        workspace.write_model("model")
        yield workspace
        for process in workspace.list_processes():
            kill_process_tree(process.pid)


def start_resident_process(workspace, **variables):
    (code, *_), has_imported = workspace.run_check("model", **variables)
    assert (code, has_imported) == (1, True)
    (process,) = workspace.list_processes()
    return process


def test_output_equals_that_of_a_command_on_its_own(workspace):
    workspace.write_model("base")
    workspace.write_model("invalid", lambda services: services.update(broken=1))
    start_resident_process(workspace)
    workspace.run_check("base", "--output=base.json")
    commands = [
        *(["model", "--base=base", f"--format={name}"] for name in FORMATS),
        ["model"],
        ["model", "--verbose", "--select=sender*"],
        ["model", "--select=absent.*"],
        ["model", "--base=base.json"],
        ["model", "--base=invalid"],
        ["invalid", "--base=base", "--format=github"],
    ]
    edits = list(EDITS.values())
    for index, arguments in enumerate(commands):
        workspace.write_model("model", edits[index % len(edits)])
        actual, has_imported = workspace.run_check(*arguments)
        assert not has_imported, arguments
        expected, _ = workspace.run_check(*arguments, RETRYCHECK_RESIDENT_SECONDS="0")
        assert actual == expected, arguments


@pytest.mark.parametrize("cause", ["killed", "other jobs", "deleted cache"])
def test_unusable_process_ends_and_is_replaced(workspace, cause):
    process = start_resident_process(workspace)
    workers = wait_until(lambda: process.children(recursive=True))
    if cause == "killed":
        process.kill()
    elif cause == "deleted cache":
        shutil.rmtree(workspace.directory / "cache")
    workspace.write_model("model", EDITS["fix"])
    arguments = ["model", *["--jobs=2"] * (cause == "other jobs")]
    first, has_imported = workspace.run_check(*arguments)
    assert has_imported
    wait_until(lambda: not any(map(is_running, (process, *workers))))
    assert workspace.run_check(*arguments) == (first, False)


def test_interrupted_command_ends_the_process_and_its_workers(workspace):
    process = start_resident_process(workspace)
    shutil.copy(
        REPOSITORY_ROOT / "benchmarks/hot_operation.yaml", workspace.directory / "model/model.yaml"
    )
    with workspace.start_check("model", "--no-rules", "--no-reductions") as command:
        wait_until(lambda: any(c.cpu_times().user > 3 for c in process.children(recursive=True)))
        workers = process.children(recursive=True)
        command.send_signal(signal.SIGTERM)
        command.communicate()
    wait_until(lambda: not any(map(is_running, (process, *workers))))


def test_command_does_not_repeat_a_step_that_stalled_the_process_past_the_deadline(workspace):
    log_path = workspace.directory / "stalls"
    (workspace.directory / "sitecustomize.py").write_text(f"""
from retrycheck.local import resident, runs
from retrycheck.planner.planner import Planner

resident._STALL_SECONDS, runs._LARGE_STALL_SECONDS = 3, 2
iter_planning_steps = Planner.iter_planning_steps

def iter_stalling_steps(self, model, options):
    if "looping" in model.services:
        print("stall", file=open({str(log_path)!r}, "a"), flush=True)
        while True:
            sum(range(100_000))
    return iter_planning_steps(self, model, options)

Planner.iter_planning_steps = iter_stalling_steps
""")
    workspace.environment["PYTHONPATH"] = str(workspace.directory)
    start_resident_process(workspace)
    workspace.write_model("model", lambda services: services.update(looping={"operations": {}}))
    (code, output, _), _ = workspace.run_check("model", "--deadline=1", "--format=json")
    assert (code, set(get_causes(output))) == (3, {"deadline"})
    assert log_path.read_text() == "stall\n"


def test_idle_process_ends(workspace):
    workspace.run_check("model", RETRYCHECK_RESIDENT_SECONDS="1")
    assert workspace.address.exists()
    wait_until(lambda: not workspace.list_processes())


@pytest.mark.parametrize("cause", ["CI", "no cache", "small model", "shared directory"])
def test_no_process_starts(workspace, cause):
    variables = {"CI": "true", "RETRYCHECK_RESIDENT_SECONDS": ""} if cause == "CI" else {}
    if cause == "small model":
        (workspace.directory / "model/padding.yaml").unlink()
    elif cause == "shared directory":
        workspace.address.parent.mkdir()
        workspace.address.parent.chmod(0o777)
    arguments = ["--no-cache"] * (cause == "no cache")
    assert workspace.run_check("model", *arguments, **variables)[0][0] == 1
    assert not workspace.address.exists()


def test_invalid_idle_time_is_refused(workspace):
    (code, _, notices), _ = workspace.run_check("model", RETRYCHECK_RESIDENT_SECONDS="soon")
    assert (code, "whole number of seconds" in notices[0]) == (2, True)
