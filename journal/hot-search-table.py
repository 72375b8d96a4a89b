"""Prints where a search spent its time, from the files of hot-search-tracing.py.

    python journal/hot-search-table.py DIRECTORY START_TIME SECONDS

DIRECTORY has one subdirectory of traces for each machine.
"""

import json
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from pathlib import Path

root, start_time, duration = Path(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3])
CPU_KEYS = ("main_cpu", "all_cpu", "run_queue")


def read_events(path):
    events = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
    for event in events:
        event["time"] -= start_time
    return [event for event in events if 0 <= event["time"] <= duration]


def format_quantiles(values):
    values = sorted(values)
    return "/".join(f"{values[int(q * (len(values) - 1))]:.2f}" for q in (0.5, 0.9, 1) if values)


def format_shares(totals):
    elapsed = totals["elapsed"] or 1
    measured = {key: value for key, value in totals.items() if key not in (*CPU_KEYS, "elapsed")}
    measured["sockets"] = elapsed - sum(measured.values())
    shares = sorted(measured.items(), key=lambda item: -item[1])
    shares += [
        ("| main_cpu", totals["main_cpu"]),
        ("background_cpu", totals["all_cpu"] - totals["main_cpu"]),
        ("run_queue", totals["run_queue"]),
    ]
    return " ".join(f"{key} {100 * n / elapsed:.0f}" for key, n in shares if n > elapsed / 200)


def print_server_events():
    last_times, last_cpu = defaultdict(float), (0, None)
    for event in (e for path in root.rglob("server-*.jsonl") for e in read_events(path)):
        now = event["time"]
        if event["kind"] == "progress" and now - last_times[event["search"]] >= 2.9:
            load = (event["cpu"] - (last_cpu[1] or event["cpu"])) / max(now - last_cpu[0], 0.01)
            last_times[event["search"]], last_cpu = now, (now, event["cpu"])
            text = "{search} {phase} e{epoch} w{workers} states {states:.3g} front {frontier:.2g}"
            text += " saved {saved:.3g} cut {cut} targets {targets}"
            print(f"{now:6.1f}  ", text.format(**event), f"server {load:.0%}")
        elif event["kind"] == "log" and not event["text"].startswith(("committed", "percent")):
            print(f"{now:6.2f}", event["text"][:150])
        elif event["kind"] == "result":
            print(f"{now:6.2f} result")


def print_completion():
    """A machine has finished once it has spent 95% of its time for expansions."""
    times = []
    for machine in root.iterdir():
        changes = sorted(
            (after["time"], after["ms"].get("expand", 0) - before["ms"].get("expand", 0))
            for path in machine.rglob("worker-*.jsonl")
            for before, after in pairwise(e for e in read_events(path) if e["kind"] == "sample")
        )
        if totals := list(accumulate(change for _, change in changes)):
            times.append(changes[bisect_left(totals, 0.95 * totals[-1])][0])
    print("half, 90% and all of the machines had finished after", format_quantiles(times))


def print_worker_events():
    phases, periods, machines = defaultdict(list), defaultdict(Counter), defaultdict(Counter)
    for path in root.rglob("worker-*.jsonl"):
        events, search, epoch = read_events(path), "", 0
        samples = [event for event in events if event["kind"] == "sample"]
        for event in reversed(events):
            event["search"] = search = event.get("search", search)
        for event in events:
            epoch = event.get("epoch", epoch)
            phases[event["search"], epoch, event["kind"]].append(event["time"])
        for before, after in pairwise(samples):
            change = Counter(after["ms"])
            change.subtract(before["ms"])
            change["elapsed"] = 1000 * (after["time"] - before["time"])
            periods[int(after["time"] // 10)].update(change)
            machines[path.relative_to(root).parts[0]].update(change)
    print("seconds from the first BeginEpoch to half, 90% and all of the workers")
    for search, epoch, kind in sorted(phases, key=lambda key: min(phases[key])):
        if kind == "BeginEpoch":
            first = min(phases[search, epoch, kind])
            kinds = ("BeginEpoch", "Assignment", "first_round", "load", "loaded", "termination")
            cells = [
                f"{each} {format_quantiles(time - first for time in times)}"
                for each in kinds
                if (times := phases.get((search, epoch, each)))
            ]
            print(f"{first:6.2f} {search} e{epoch}", " ".join(cells))
    print("percent of the workers' time")
    for index, totals in sorted(periods.items()):
        print(f"{10 * index:4}", format_shares(totals))
    print(" all", format_shares(sum(periods.values(), Counter())))
    ranked = sorted(machines.items(), key=lambda item: item[1]["all_cpu"] / item[1]["elapsed"])
    for name, totals in (*ranked[:2], ranked[len(ranked) // 2], *ranked[-3:]):
        print(name, format_shares(totals))


print_server_events()
print_worker_events()
print_completion()
