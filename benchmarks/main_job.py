"""Checks the promise of two minutes: `benchmarks.pull_requests` on each shape of the company.

All options are those of that benchmark. The exit code is the worst of them.
"""

import sys

from benchmarks import pull_requests

SHAPE_OPTIONS = {
    "ordinary": [],
    "flows": ["--flows"],
    "tangled": ["--tangled"],
    "costly": ["--flows", "--costly"],
}


def main() -> int:
    exit_codes = []
    for shape, options in SHAPE_OPTIONS.items():
        print(f"The {shape} company", flush=True)
        exit_codes.append(pull_requests.main([*options, *sys.argv[1:]]))
    return 1 if 1 in exit_codes else max(exit_codes)


if __name__ == "__main__":
    sys.exit(main())
