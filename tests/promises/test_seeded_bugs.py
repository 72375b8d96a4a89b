"""The checker finds bugs that are patched into the servers.

Each scenario makes its bug take effect on known runs, in any timing, while the load goes on.
"""

import asyncio
import signal

import pytest

from tests.promises.campaign import record_and_check
from tests.promises.faults import FaultInjector
from tests.promises.recording import decode_body
from tests.promises.violations import Promise
from tests.promises.workload import BUGS, FACT_REMOVALS, TOPIC_EDITS
from tests.support.cluster import wait_until
from tests.support.replicated_store import signal_process_tree

EARLY_ACKNOWLEDGEMENT = """
import asyncio, os, pathlib, signal, time
from retrycheck.client.protocol import RunStatus
from retrycheck.service.coordinator import Coordinator
from retrycheck.service.storage.runs import StoredRun

submit_run = Coordinator.submit_run

async def write_run(self, run):
    # One server crashes, once, instead of a write.
    try:
        with pathlib.Path(__file__).with_name("lost-run").open("x") as file:
            file.write(run.id)
    except FileExistsError:
        return await submit_run(self, run)
    os.kill(os.getpid(), signal.SIGKILL)

async def acknowledge_early(self, run):
    if len(run.files.new_blobs) <= len(run.files.pages):
        return await submit_run(self, run)
    asyncio.get_running_loop().call_later(0.2, asyncio.create_task, write_run(self, run))
    status = RunStatus(run.id, "queued", run.submitter, run.checker_version, time.time(), False)
    return StoredRun(status, [])

Coordinator.submit_run = acknowledge_early
"""
# This is no bug: a resumed server tries to end its runs, as if it had computed them before a pause.
LATE_WRITE = """
import pathlib
from retrycheck.service.coordinator import Coordinator
from retrycheck.service.execution import RunExecution

RunExecution.is_computed = property(lambda self: True, lambda self, value: None)
execute_run = Coordinator._execute_run

async def record_execution(self, execution):
    await execute_run(self, execution)
    fence = execution.lease.fence
    pathlib.Path(__file__).with_name(f"executed-{fence.run_id}-{fence.server_id}").touch()

Coordinator._execute_run = record_execution
"""
# The acknowledgement log can restore the overwritten run before any client has read it.
MISSING_FENCING_CHECK = f"""{LATE_WRITE}
from retrycheck.service.storage import leases

leases._IS_LEASED = "id = ? AND ? IS NOT NULL AND ? IS NOT NULL"
"""
CACHE_KEY_WITHOUT_FACTS = """
from retrycheck.premises.checks import Check

Check.accepts_result = lambda self, facts_digest, result: True
"""
CACHE_KEY_WITHOUT_DEFINITIONS = """
from retrycheck.schema.values import compute_digest
from retrycheck.premises.checks import Check

initialize = Check.__init__

def initialize_with_weak_key(self, shared, goal, use_rules, *options):
    initialize(self, shared, goal, use_rules, *options)
    self.key = compute_digest((goal, use_rules))

Check.__init__ = initialize_with_weak_key
"""


async def crash_before_write(cluster, _):
    """Return the run whose server dies between the acknowledgement and the write."""
    path = cluster.data_directory.with_name("lost-run")
    run_id = await asyncio.to_thread(wait_until, lambda: path.exists() and path.read_text())
    return [run_id]


async def pause_run_owner(cluster, load):
    """Return a run that its first owner ends after another server has taken over and ended it."""
    injector, client = FaultInjector(cluster), load.client
    # Without workers, the run cannot end before its owner is paused.
    for pid in (worker_pids := injector.find_workers()):
        signal_process_tree(pid, signal.SIGSTOP)
    run = await load.submit_run(*load.workload.create_fixed_series(), load.scenario_submitter)
    while not has_checks(decode_body(await client.read_status(run.submitter, run.id))):
        await asyncio.sleep(0.05)
    owner_url = await asyncio.to_thread(injector.stop_run_owner, run.id)
    for pid in worker_pids:
        signal_process_tree(pid, signal.SIGCONT)
    (successor_url,) = set(cluster.urls) - {owner_url}
    await client.wait_for_report(run.submitter, run.id, server=successor_url)
    await client.read_status(run.submitter, run.id, server=successor_url)
    signal_process_tree(cluster.get_server_pid(owner_url), signal.SIGCONT)
    await asyncio.to_thread(wait_until, lambda: count_executions(cluster, run.id) == 2)
    return [run.id]


def has_checks(status):
    return bool(status.get("progress") and status["progress"]["check_count"])


def count_executions(cluster, run_id):
    return len(list(cluster.data_directory.parent.glob(f"executed-{run_id}-*")))


async def submit_after_base(load, edits):
    """Return the runs of `edits`, each submitted when the results of its base are cached."""
    digests = load.workload.create_fixed_series(edits)
    runs = [await load.complete_run(each, submitter=load.scenario_submitter) for each in digests]
    return [run.id for run in runs[1:]]


async def remove_cached_facts(_, load):
    return await submit_after_base(load, FACT_REMOVALS)


async def edit_cached_model(_, load):
    return await submit_after_base(load, TOPIC_EDITS + BUGS)


@pytest.mark.parametrize(
    ("bug", "trigger_bug", "promise"),
    [
        (EARLY_ACKNOWLEDGEMENT, crash_before_write, Promise.RUN_IS_SAVED),
        (CACHE_KEY_WITHOUT_FACTS, remove_cached_facts, Promise.PROOF_RESTS_ON_DECLARED_FACTS),
        (CACHE_KEY_WITHOUT_DEFINITIONS, edit_cached_model, Promise.VERDICT_EQUALS_THE_REFERENCE),
    ],
    ids=["early acknowledgement", "key without facts", "key without model"],
)
def test_seeded_bug_is_detected(tmp_path, bug, trigger_bug, promise):
    affected_run_ids = []

    async def run_scenario(cluster, load):
        affected_run_ids.extend(await trigger_bug(cluster, load))

    result = record_and_check(tmp_path, run_scenario, bug, series_rate=1.5)

    messages = [message for violated, message in result.violations if violated == promise]
    assert any(run_id in message for run_id in affected_run_ids for message in messages)


def test_missing_fencing_check_is_detected_with_or_without_a_repair(tmp_path):
    async def run_scenario(cluster, load):
        run_ids.extend(await pause_run_owner(cluster, load))

    run_ids = []
    result = record_and_check(tmp_path, run_scenario, MISSING_FENCING_CHECK, series_rate=1.5)

    assert any(
        promise == Promise.INTACT_STORE_NEEDS_NO_REPAIR
        or (promise == Promise.FINISHED_RUN_NEVER_CHANGES and run_ids[0] in message)
        for promise, message in result.violations
    )


def test_takeover_from_a_paused_server_breaks_no_promise_without_the_bug(tmp_path):
    result = record_and_check(tmp_path, pause_run_owner, LATE_WRITE, series_rate=1.5)

    assert not result.violations, result.format_violations()
