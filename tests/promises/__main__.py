"""Records load against any deployment, and checks the record. See docs/reliability.md."""

import argparse
import asyncio
import os
import signal
import sys
from pathlib import Path

from retrycheck.cli.options import parse_bounds
from retrycheck.pipeline.events import wait_for_event
from tests.promises.checker import check_history
from tests.promises.load import LoadSettings, generate_load


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.promises", description=__doc__)
    actions = parser.add_subparsers(required=True)
    load = actions.add_parser("load", help="submit runs, and record every request and reply")
    load.set_defaults(run_action=run_load)
    load.add_argument("history", type=Path, help="a new file")
    for option, variable, description in (
        ("--server", "RETRYCHECK_SERVER", "the URL of every server"),
        ("--token", "RETRYCHECK_TOKEN", "one token for each submitter"),
    ):
        load.add_argument(
            option,
            type=lambda text: text.split(","),
            default=os.environ.get(variable),
            required=variable not in os.environ,
            help=f"{description}, separated by commas (default: ${variable})",
        )
    load.add_argument(
        "--duration",
        type=float,
        default=60,
        help="seconds, by which all faults must have ended; SIGTERM ends them early",
    )
    defaults = LoadSettings(urls=[], tokens=[])
    for name in (
        "seed",
        "company_scale",
        "wide_share",
        *(f"{n}_rate" for n in ("series", "company", "project", "solver", "flood", "reread")),
    ):
        default = getattr(defaults, name)
        option = f"--{name.replace('_', '-')}"
        load.add_argument(option, type=type(default), default=default, help="default: %(default)s")
    load.add_argument("--search-bounds", type=parse_bounds, default=defaults.search_bounds)
    check = actions.add_parser("check", help="check a history, even while it is being recorded")
    check.set_defaults(run_action=run_check)
    check.add_argument("history", type=Path)
    check.add_argument("--jobs", type=int, default=os.cpu_count())
    check.add_argument(
        "--single-faults",
        action="store_true",
        help="one node or link failed at a time, so also require each answer within two minutes",
    )
    return parser.parse_args()


async def wait_for_end(duration):
    event = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, event.set)
    await wait_for_event(event, duration)


def run_load(history, server, token, duration, **settings):
    if history.exists():
        return f"the history {history} exists"
    load = LoadSettings(server, token, **settings)
    return asyncio.run(generate_load(load, history, lambda _: wait_for_end(duration)))


def run_check(history, jobs, single_faults):
    if not history.exists():
        return f"the history {history} does not exist"
    result = check_history(history, jobs, single_faults)
    for name, count in sorted(result.counts.items()):
        print(f"{count:>10,}  {name}")
    if result.violations:
        return result.format_violations()
    if not result.is_complete or not result.counts["runs"]:
        return "No violation so far, but the history is incomplete."
    print("Every promise holds.")
    return 0


if __name__ == "__main__":
    arguments = vars(parse_arguments())
    sys.exit(arguments.pop("run_action")(**arguments))
