"""Records load against a changing fleet while its nodes fail. See docs/reliability.md.

Run it as root in a new network namespace: `unshare --net python -m tests.promises.fleet`.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import random
import sys
import time
from pathlib import Path

from tests.promises.campaign import SEARCH_BOUNDS
from tests.promises.commands import CommandRunner
from tests.promises.fleet.seeded_bugs import SEEDED_BUGS
from tests.promises.fleet.stores import FLEETS
from tests.promises.gate_load import GateLoad
from tests.promises.history import History
from tests.promises.load import LoadSettings, generate_load
from tests.promises.policy_load import PolicyLoad
from tests.promises.token_load import TokenLoad

_RATES = {"series_rate": 0.2, "company_rate": 0.2, "project_rate": 0.15, "solver_rate": 0.1}
_GATE_CLIENT_COUNT = 3
_GAP_SECONDS = 3
# No fault explains these.
_BUG_EXCEPTIONS = tuple(
    f"{name}Error"
    for name in ("Assertion", "Attribute", "Index", "Key", "Name", "Recursion", "Type", "Value")
)


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.fleet", description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for history.db and the logs")
    parser.add_argument("--store", choices=FLEETS, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--faults", nargs="+", help="default: each fault once, in random order")
    parser.add_argument("--flood-rate", type=float, default=0, help="runs/s, on a queue of 40")
    parser.add_argument("--seeded-bugs", nargs="+", default=(), choices=SEEDED_BUGS)
    return parser.parse_args()


def inject_faults(fleet, names):
    if not names:
        methods = (name for name in dir(fleet) if getattr(fleet, name, None))
        names = [name.removeprefix("inject_") for name in methods if name.startswith("inject_")]
        fleet.rng.shuffle(names)
    start_time = time.monotonic()
    for name in names:
        time.sleep(_GAP_SECONDS)
        print(f"{time.monotonic() - start_time:4.0f} s: {name}")
        getattr(fleet, f"inject_{name}")()
        fleet.wait_for_recovery()


def check_logged_exceptions(directory):
    """A server repeats a run whose planner raised, so no client sees that bug."""
    counts = collections.Counter()
    for path in directory.glob("server-*.log"):
        for line in path.read_text(errors="replace").splitlines():
            with contextlib.suppress(ValueError, KeyError):
                record = json.loads(line)
                counts[record["role"], record["exception"].splitlines()[-1][:120]] += 1
    for (role, text), count in sorted(counts.items()):
        print(f"{count} times in a {role}: {text}")
    if bugs := sorted({text for _, text in counts if text.startswith(_BUG_EXCEPTIONS)}):
        sys.exit(f"the servers logged exceptions that no fault explains: {bugs}")


def record_history(directory, store, seed, faults, flood_rate, seeded_bugs):
    directory.mkdir(0o755)
    history_path, options = directory / "history.db", ["--queue-capacity=40"] * bool(flood_rate)
    prelude = "".join(SEEDED_BUGS[name] for name in seeded_bugs)
    with (
        FLEETS[store](directory.resolve(), random.Random(seed), prelude, options) as fleet,
        contextlib.closing(History(history_path)) as history,
    ):
        fleet.start()
        names = ("billing", "tracking", "orders", "scenario")
        *tokens, scenario_token = (
            fleet.run_admin("create-token", name, "--scope=publish:*/*") for name in names
        )
        runner = CommandRunner(history, fleet.urls)
        gate = GateLoad(history, runner, seed, fleet.run_admin("create-token", "pull-requests"))
        policy = PolicyLoad(history, runner, seed, fleet.run_admin)

        async def run_scenario(load):
            injection = asyncio.create_task(asyncio.to_thread(inject_faults, fleet, faults))

            async def repeat_action(run_action):
                while not injection.done():
                    await run_action()

            async def find_deep_bug():
                digest = load.workload.create_large_search_with_bug()
                await load.complete_run(digest, submitter=load.scenario_submitter)
                await asyncio.sleep(settings.search_gap_seconds)

            actions = [*[gate.submit_edits] * _GATE_CLIENT_COUNT, *policy.list_actions()]
            actions += [TokenLoad(runner, seed, fleet.run_admin).rotate_token, find_deep_bug]
            await asyncio.gather(injection, *map(repeat_action, actions))
            history.mark_removed_servers(fleet.removed_urls)

        settings = LoadSettings(
            fleet.urls,
            tokens,
            seed,
            flood_rate=flood_rate,
            reread_rate=5,
            # From 500 kB on, planners fork from a warm template and store snapshots.
            company_scale=0.13,
            company_options={"has_flows": True, "has_all_facts": True},
            search_bounds=SEARCH_BOUNDS,
            search_gap_seconds=5,
            scenario_token=scenario_token,
            **_RATES,
        )
        asyncio.run(generate_load(settings, history_path, run_scenario))
    check_logged_exceptions(directory)


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)
    record_history(**vars(parse_arguments()))
