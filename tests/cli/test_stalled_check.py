"""`check` ends at its deadline and at SIGTERM, even in a step that tests neither."""

import json
import os
import signal
import subprocess

import pytest

from tests.support.cluster import COMMAND, wait_until
from tests.support.nodes import PROVEN_MODEL, get_causes

LOOP_IN_PLANNING = """
from retrycheck.local import runs
from retrycheck.planner.planner import Planner

def loop_forever(*_):
    open({marker!r}, "w").close()
    while True:
        sum(range(100_000))

Planner.iter_planning_steps, runs._SMALL_STALL_SECONDS = loop_forever, 2
"""


@pytest.fixture
def start_check(tmp_path):
    marker, processes = tmp_path / "marker", []
    (tmp_path / "sitecustomize.py").write_text(LOOP_IN_PLANNING.format(marker=str(marker)))

    def start_process(*options):
        command = [*COMMAND, "check", PROVEN_MODEL, "--format=json", *options]
        environment = os.environ | {"PYTHONPATH": str(tmp_path)}
        processes.append(subprocess.Popen(command, env=environment, stdout=subprocess.PIPE))
        wait_until(marker.exists)
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.communicate()


def test_looping_check_reports_its_deadline(start_check):
    process = start_check("--deadline=0.5")
    output, _ = process.communicate(timeout=120)
    assert get_causes(output) == ["deadline"] * 2
    assert json.loads(output)["summary"]["proven"] == 0
    assert process.returncode != 0


def test_looping_check_ends_at_sigterm(start_check):
    process = start_check()
    process.terminate()
    assert process.wait(120) == -signal.SIGTERM
