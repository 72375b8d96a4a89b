"""Shows where the time went, from the files of `benchmarks.pull_requests --profile --output`."""

import argparse
import itertools
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from benchmarks.process_samples import ProcessSample, Sample
from benchmarks.pull_request_results import Phase, Run, get_percentile

ROLES = ("worker", "planner", "server", "renderer", "store")
# A worker has finished after the last interval in which it computed for this part of the time.
BUSY_FRACTION = 0.2
LISTED_COUNT = 8
TIMELINE_ROW_COUNT = 20


def iter_intervals(samples: Sequence[Sample]) -> Iterator[tuple[Sample, int, str, Counter[str]]]:
    """Yield each process of each later sample, with the seconds in each state since the last."""
    for earlier, later in itertools.pairwise(samples):
        seconds = later.time - earlier.time
        has_checks = all(s.counters.get("pool_unfinished_checks") for s in (earlier, later))
        for pid, new in later.processes.items():
            old = earlier.processes.get(pid, ProcessSample(new.role, 0, 0, 0, False))
            states: dict[str, float] = {
                "computing": new.user_seconds - old.user_seconds,
                "kernel": new.system_seconds - old.system_seconds,
                "runnable": max(new.runnable_seconds - old.runnable_seconds, 0),
                "disk": seconds * new.is_on_disk,
            }
            awaited = "other workers" if has_checks else "planners"
            state = f"waiting for {awaited}" if new.role == "worker" else "waiting"
            states[state] = max(seconds - sum(states.values()), 0)
            yield later, pid, new.role, Counter(states)


def sum_states(samples: Sequence[Sample]) -> dict[str, Counter[str]]:
    totals = defaultdict[str, Counter[str]](Counter)
    for _, _, role, states in iter_intervals(samples):
        totals[role].update(states)
    return totals


def get_cpu_seconds(states: Counter[str]) -> float:
    return states["computing"] + states["kernel"]


def list_worker_end_times(samples: Sequence[Sample]) -> list[float]:
    end_times = {
        pid: sample.time
        for sample, pid, role, states in iter_intervals(samples)
        if role == "worker" and get_cpu_seconds(states) > BUSY_FRACTION * states.total()
    }
    return list(end_times.values()) or [samples[-1].time]


def iter_machine_lines(phase: Phase) -> Iterator[str]:
    samples, start_time = phase.samples, phase.samples[0].time
    change = Counter(samples[-1].counters)
    change.subtract(samples[0].counters)
    cpu = {role: round(get_cpu_seconds(states)) for role, states in sum_states(samples).items()}
    yield (
        f"{samples[-1].time - start_time:.1f} s; CPU-seconds: {cpu}, "
        f"clients {phase.client_cpu_seconds:.0f}, idle {change['idle_seconds']:.0f}, "
        f"stolen {change['stolen_seconds']:.0f}; MB over TCP {change['sent_bytes'] / 1e6:.0f}, "
        f"written {change['written_bytes'] / 1e6:.0f}"
    )
    count = max(change["completed_checks_total"], 1)
    yield (
        f"{count:.0f} checks; mean s queued {change['queued_check_seconds_total'] / count:.3f}"
        f", running {change['running_check_seconds_total'] / count:.3f}"
    )
    end_times = list_worker_end_times(samples)
    half, most, last = (get_percentile(end_times, percent) for percent in (50, 90, 100))
    offsets = ", ".join(f"{each - start_time:.1f}" for each in (half, most, last))
    yield f"50%, 90% and all of the workers had finished after {offsets} s. Up to the 90%:"
    for role, states in sum_states([each for each in samples if each.time <= most]).items():
        shares = (f"{state} {seconds / states.total():.1%}" for state, seconds in states.items())
        yield f"  {role}: {', '.join(shares)}"


def iter_timeline_lines(samples: Sequence[Sample]) -> Iterator[str]:
    yield "seconds: busy cores by role; unfinished checks; spread searches"
    step = -(-len(samples) // TIMELINE_ROW_COUNT)
    for index in range(0, len(samples) - 1, step):
        part = samples[index : index + step + 1]
        totals, seconds = sum_states(part), part[-1].time - part[0].time
        cores = (f"{r} {get_cpu_seconds(totals[r]) / seconds:4.1f}" for r in ROLES if r in totals)
        counts = (part[-1].counters.get(f"pool_{n}", 0) for n in ("unfinished_checks", "searches"))
        gauges = "; ".join(f"{count:.0f}" for count in counts)
        yield f"  {part[-1].time - samples[0].time:5.1f}: {', '.join(cores)}; {gauges}"


def list_run_phases(phase: Phase) -> list[tuple[Run, Counter[str]]]:
    """`submission` ends with the admission, and `comparison` with the exit of the client."""
    events = {event["run_id"]: event for event in phase.events if "run_id" in event}
    pairs = []
    for run in (run for run in phase.runs if run.run_id in events):
        event = events[run.run_id]
        end_offset = event["time"] - run.launch_time
        outside = {
            "submission": end_offset - event["seconds"],
            "comparison": run.seconds - end_offset,
        }
        pairs.append((run, Counter(outside | event["phase_seconds"])))
    return sorted(pairs, key=lambda pair: -pair[0].seconds)


def iter_run_lines(phase: Phase) -> Iterator[str]:
    if not (pairs := list_run_phases(phase)):
        return
    cpu_seconds = [Counter(e["phase_cpu_seconds"]) for e in phase.events if "run_id" in e]
    yield f"{len(pairs)} runs: seconds p50, p99, mean; mean CPU-seconds of the planner meanwhile"
    columns = {name: [each[name] for _, each in pairs] for _, names in pairs for name in names}
    for name, values in (columns | {"all": [run.seconds for run, _ in pairs]}).items():
        figures = (get_percentile(values, 50), get_percentile(values, 99), statistics.mean(values))
        cpu = statistics.mean(each.total() if name == "all" else each[name] for each in cpu_seconds)
        yield f"  {name:14}{''.join(f'{figure:8.3f}' for figure in (*figures, cpu))}"
    for run, seconds in pairs[:LISTED_COUNT]:
        longest = ", ".join(f"{name} {value:.1f}" for name, value in seconds.most_common(3))
        yield f"  {run.seconds:.1f} s, {run.kind} at {run.start_offset_seconds:.0f} s: {longest}"


def iter_check_lines(phase: Phase) -> Iterator[str]:
    checks = [event for event in phase.events if "goal" in event]
    serial, spread = (sum(c[f"{name}_seconds"] for c in checks) for name in ("serial", "search"))
    yield f"{len(checks)} slow checks: {serial:.0f} worker-seconds serial, {spread:.0f} spread"
    for title, member in (("last", "time"), ("longest", "seconds")):
        for check in sorted(checks, key=lambda each: -each[member])[:LISTED_COUNT]:
            yield (
                f"  {title}: ended at {check['time'] - phase.samples[0].time:.1f} s, queued "
                f"{check['queued_seconds']:.1f}, ran {check['seconds']:.1f} (serial "
                f"{check['serial_seconds']:.1f}, {check['search_seconds']:.1f} in "
                f"{check['search_count']} spread searches): {check['goal']}"
            )


def format_profile(phase: Phase) -> str:
    return "\n".join([
        f"Profile of {phase.name}",
        *iter_machine_lines(phase),
        *iter_timeline_lines(phase.samples),
        *iter_run_lines(phase),
        *iter_check_lines(phase),
    ])  # fmt: skip


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.time_profile", None, __doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="FILE")
    for path in parser.parse_args().paths:
        for phase in msgspec.json.decode(path.read_bytes(), type=list[Phase]):
            if not phase.samples:
                parser.error(f"{path} has no samples; write it with --profile")
            print(format_profile(phase), end="\n\n")


if __name__ == "__main__":
    main()
