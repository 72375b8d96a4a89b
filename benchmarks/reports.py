"""Times each output format in a new process, and the web report in Chromium.

Usage: python -m benchmarks.reports REPORT BASE, with two files from `--format json`.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from retrycheck.report.view import create_view
from retrycheck.report.web.pages import render_report
from tests.support.browser import launch_browser

FORMATS = ("json", "text", "github", "markdown", "sarif", "junit", "html")
QUERIES = ("b", "billing", "idempotency inbox", "duplicate-work", "")

# Prints the seconds of `write_report`, its own imports included, after those of `submit`.
CHILD_PROGRAM = """
import argparse, gc, os, pathlib, sys, time
from retrycheck.cli import output, submit
gc.set_threshold(100_000)
parser = argparse.ArgumentParser()
output.add_output_arguments(parser)
arguments = parser.parse_args(["--format", sys.argv[1], "--output", os.devnull])
contents = [pathlib.Path(path).read_bytes() for path in sys.argv[2:]]
start = time.perf_counter()
output.ReportWriter(arguments).write_report(*contents)
print(time.perf_counter() - start)
"""
# Resolves after the next frame has been painted.
PAINT_SCRIPT = "new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)))"


def print_durations(name: str, seconds: list[float]) -> None:
    median, worst = statistics.median(seconds) * 1000, max(seconds) * 1000
    print(f"{name:24} median {median:7.1f} ms, worst {worst:7.1f} ms")


def time_format(name: str, paths: list[Path]) -> float:
    command = [sys.executable, "-c", CHILD_PROGRAM, name, *map(str, paths)]
    return float(subprocess.run(command, capture_output=True, check=True).stdout)


def time_page(path: Path, repeat_count: int) -> None:
    open_seconds, filter_seconds = [], []
    with launch_browser() as browser:
        for _ in range(repeat_count):
            page = browser.new_page()
            start = time.perf_counter()
            page.goto(path.as_uri())
            page.evaluate(PAINT_SCRIPT)
            open_seconds.append(time.perf_counter() - start)
            page.get_by_role("button", name="Obligations").click()
            for query in QUERIES:
                start = time.perf_counter()
                page.fill("#query", query)
                page.evaluate(PAINT_SCRIPT)
                filter_seconds.append(time.perf_counter() - start)
            page.close()
    print_durations("open the page", open_seconds)
    print_durations("filter", filter_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("base", type=Path)
    parser.add_argument("--repeats", type=int, default=7)
    arguments = parser.parse_args()
    for paths in ([arguments.report], [arguments.report, arguments.base]):
        for name in FORMATS:
            seconds = [time_format(name, paths) for _ in range(arguments.repeats)]
            print_durations(f"{name} {'with' if paths[1:] else 'without'} a base", seconds)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "report.html")
        path.write_bytes(
            render_report(create_view(arguments.report.read_bytes(), arguments.base.read_bytes()))
        )
        time_page(path, arguments.repeats)


if __name__ == "__main__":
    main()
