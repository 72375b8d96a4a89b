"""Produces real reports of corpus models, of edits of them, and of a model with hostile names."""

import argparse
import asyncio
import copy
import functools
import json
import os
from concurrent.futures import ThreadPoolExecutor

import yaml

from retrycheck.cli.destinations import add_output_arguments
from retrycheck.cli.output import ReportWriter
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.settings import ViewSettings
from retrycheck.report.view import create_view
from retrycheck.report.web.pages import render_report as render_page
from retrycheck.schema.options import RunOptions
from tests.support.models import REPOSITORY_ROOT
from tests.support.runs import InlineExecutor

CORPUS_DIRECTORY = REPOSITORY_ROOT / "tests" / "corpus"

HOSTILE_SERVICE = "<b>&amp;\"ü請求'"
HOSTILE_OPERATION = "a|b`c` *d* [e](f) @team #1 %0A,::"
HOSTILE_ID = f"{HOSTILE_SERVICE}.{HOSTILE_OPERATION}/idempotency"
HOSTILE_EXTERNAL = "</script><img src=x onerror=alert(1)>; ]]> {0} %% <!--"
HOSTILE_FILE = "a b,%<i>\x1b[31m\n.json"
HOSTILE_LITERAL = "'\u202e``` ~~x~~ www.example.com'"

NO_REQUIREMENTS = {"idempotency": False, "recoverability": False, "race_freedom": False}
ONLY_IDEMPOTENCY = NO_REQUIREMENTS | {"idempotency": True}
FORMATS = ("text", "json", "sarif", "junit", "github", "markdown", "html")

_CACHE = MemoryCache()


def render_files(files, executor=None, **options):
    """An `executor` gets a cache of its own, as its results need not be true."""
    loaded, cache = ModelLoader().load(files), _CACHE if executor is None else MemoryCache()
    run = Pipeline().run(loaded, RunOptions(**options), cache, executor or InlineExecutor())
    # Playwright keeps an event loop running in the main thread.
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(asyncio.run, run).result().join_chunks()


def render_document(document, **options):
    return render_files({"model.yaml": yaml.safe_dump(document).encode()}, **options)


@functools.cache
def render_corpus_model(name):
    return render_files({f"{name}.yaml": (CORPUS_DIRECTORY / f"{name}.yaml").read_bytes()})


def read_corpus_document(name):
    return yaml.safe_load((CORPUS_DIRECTORY / f"{name}.yaml").read_bytes())


def edit_document(document, edits):
    """Return a copy with each `a/b/0` path of `edits` set to its value, or removed if `None`."""
    edited = copy.deepcopy(document)
    for path, value in edits.items():
        *parents, last = (int(part) if part.isdecimal() else part for part in path.split("/"))
        parent = functools.reduce(lambda node, key: node[key], parents, edited)
        if value is None:
            del parent[last]
        else:
            parent[last] = value
    return edited


def write_report(path, report_json, base_json=None, options=()):
    """Write to `path` as the commands do, and return the exit code."""
    parser = argparse.ArgumentParser()
    add_output_arguments(parser)
    arguments = parser.parse_args(["--output", str(path), *options])
    return ReportWriter(arguments).write_report(report_json, base_json)


def get_exit_code(report_json, base_json=None, *options):
    return write_report(os.devnull, report_json, base_json, options)


def compare_reports(base_json, report_json):
    """Return each change by its identifier and kind."""
    changes = create_view(report_json, base_json).comparison.changes
    return {(change.id, change.kind): change for change in changes}


def create_hostile_document():
    """Return a model with a disproof of `HOSTILE_ID`, and an unknown that lacks a fact."""
    call = {"call": HOSTILE_EXTERNAL, "values": {"note": HOSTILE_LITERAL}}
    requires = ONLY_IDEMPOTENCY
    operations = {
        HOSTILE_OPERATION: {"request": {"fields": {"id": "string"}, "identity": "id"}},
        "yes: no": {"subscribe": "events"},
    }
    for operation in operations.values():
        operation.update(steps=[call], requires=requires)
    return {
        "topics": {"events": {"fields": {"id": "string"}, "identity": "id"}},
        "externals": {HOSTILE_EXTERNAL: {"idempotency": "none", "once_per": "step"}},
        "services": {HOSTILE_SERVICE: {"operations": operations}},
    }


def render_hostile_model():
    return render_files({HOSTILE_FILE: json.dumps(create_hostile_document()).encode()})


def create_charge_document(verdicts):
    """Return a model with one service and obligation for each of `verdicts`."""
    deliveries = {"disproven": "at_least_once", "proven": "at_most_once"}
    services, facts = {}, {}
    for index, verdict in enumerate(verdicts):
        steps = [{"call": "psp"}]
        operation = {"subscribe": "events", "steps": steps, "requires": dict(ONLY_IDEMPOTENCY)}
        services[f"service{index:04}"] = {"operations": {"charge": operation}}
        if verdict in deliveries:
            facts[f"service{index:04}.charge"] = {"delivery": deliveries[verdict]}
    return {
        "topics": {"events": {"fields": {"id": "string"}, "identity": "id"}},
        "externals": {"psp": {"idempotency": "none", "once_per": "step"}},
        "services": services,
        "runtime": {"operations": facts},
    }


def create_findings_document():
    """Return a model whose only obligation has must findings on mailer and psp.

    Its third, on receipts, needs two attempts at once, which the absent pool may exclude.
    """
    operation = {
        "subscribe": "orders",
        "steps": [
            {"call": "psp"},
            {"call": "mailer"},
            {"read": "receipts", "key": "input.order_id", "as": "receipt"},
            {
                "if": "not exists(receipt)",
                "then": [{"insert": "receipts", "key": "input.order_id"}],
            },
        ],
        "requires": dict(ONLY_IDEMPOTENCY),
    }
    tables = {"receipts": {"key": "order_id", "unique": False}}
    return {
        "topics": {"orders": {"fields": {"order_id": "string"}, "identity": "order_id"}},
        "externals": {
            "psp": {"idempotency": "none", "once_per": "step"},
            "mailer": {"idempotency": "none", "once_per": "step"},
        },
        "services": {"billing": {"tables": tables, "operations": {"charge": operation}}},
        "runtime": {"operations": {"billing.charge": {"delivery": "at_least_once"}}},
    }


def render_long_execution(external_count, step_count=14):
    """Return a disproof whose attempts first ask `external_count` other externals."""
    names = [f"exchange_rates_{index % external_count}" for index in range(step_count)]
    calls = [{"call": name, "values": {"note": f"'{i} % é'"}} for i, name in enumerate(names)]
    edits = {f"externals/{name}": {"idempotency": "read_only"} for name in names}
    edits["services/service0000/operations/charge/steps"] = [*calls, {"call": "psp"}]
    return render_document(edit_document(create_charge_document(["disproven"]), edits))


def render_large_model():
    return render_document(create_charge_document(["disproven", "unknown", "proven"] * 200))


def render_run_page(report_json, base_json=None, notices=(), pending_components={}):  # noqa: B006
    settings = ViewSettings(notices=notices, pending_components=pending_components)
    return render_page(create_view(report_json, base_json, settings))
