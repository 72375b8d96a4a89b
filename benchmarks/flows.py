"""Time the search of several services on a long saga and on wide handlers with a flow.

Run `python -m benchmarks.flows [--first-seed 0] [--count 18]`. Each model is checked by
`retrycheck check` without a cache, so the time includes its start and its workers.
"""

import argparse
import functools
import json
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import yaml

from benchmarks.company.wide.services import generate_wide_model
from benchmarks.local_cluster import RETRYCHECK_COMMAND
from tests.support.sagas import build_saga

Document = dict[str, Any]


def iter_mappings(value: object) -> Iterator[Document]:
    if isinstance(value, dict):
        yield value
    if isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            yield from iter_mappings(item)


def merge_documents(first: Document, second: Document) -> Document:
    return first | {
        key: merge_documents(first[key], value) if key in first else value
        for key, value in second.items()
    }


def add_flow(document: Document) -> bool:
    """Let each input of the widest operation make its last call of an external at most once."""
    operations = (o for s in document["services"].values() for o in s["operations"].values())
    operation = max(operations, key=lambda item: sum(1 for _ in iter_mappings(item["steps"])))
    steps = iter_mappings(operation["steps"])
    calls = [step for step in steps if "key" in step and "." not in step.get("call", ".")]
    if not calls:
        return False
    message = operation.get("request") or document["topics"][operation["subscribe"]]
    identity = (
        [message["identity"]] if isinstance(message["identity"], str) else message["identity"]
    )
    calls[-1]["counts"] = {"sale.called": [f"input.{name}" for name in identity]}
    flow = {"key": identity, "counters": "called", "invariant": "row.called <= 1"}
    document["flows"] = {"sale": flow}
    return True


def iter_models(seeds: range) -> Iterator[tuple[str, Document]]:
    yield "saga", build_saga(7, is_wide=True)
    yield "saga_with_stock", build_saga(7, is_wide=True, shares_stock=True)
    for seed in seeds:
        model = generate_wide_model(seed, None)
        document = functools.reduce(merge_documents, yaml.safe_load_all(model.text))
        if add_flow(document):
            yield model.name, document


def measure_check(document: Document, options: list[str]) -> tuple[float, list[Document]]:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "model.json")
        path.write_text(json.dumps(document))
        command = [*RETRYCHECK_COMMAND, "check", str(path), "--no-cache", "--format=json", *options]
        start_time = time.monotonic()
        output = subprocess.run(command, capture_output=True, check=False).stdout
        return time.monotonic() - start_time, json.loads(output)["obligations"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=18)
    parser.add_argument("--deadline", default="30")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    for name, document in iter_models(seeds):
        options = ["--deadline", arguments.deadline]
        seconds, (flow,) = measure_check(document, [*options, "--select=sale/*"])
        line = f"{name}: {flow['verdict']} {flow.get('cause') or ''} in {seconds:.1f} s"
        if name.startswith("saga"):
            seconds, obligations = measure_check(document, options)
            line += f"; all {len(obligations)} obligations in {seconds:.1f} s"
        print(line, flush=True)


if __name__ == "__main__":
    main()
