"""Designs that made independently written companies late, as further files of a company.

Each file is one document, so a pull request is a change of a dictionary.
"""

import copy
import random
from collections.abc import Iterator, Mapping

import yaml

from benchmarks.company.costly.busy_topics import build_busy_topic_documents
from benchmarks.company.costly.onboarding import Document, build_saga_documents
from benchmarks.company.edits import Edit

# The relative frequency of each kind of edit.
EDIT_KINDS = {"comment_only": 3, "costly_step": 8, "costly_bug": 1}


class _PlainDumper(yaml.SafeDumper):
    def ignore_aliases(self, data: object) -> bool:
        return True


def build_documents(seed: int, scale: float) -> dict[str, Document]:
    documents = build_saga_documents(seed, scale) | build_busy_topic_documents(scale)
    return {f"costly/{name}.yaml": document for name, document in documents.items()}


def render_document(document: Document) -> bytes:
    options = {"sort_keys": False, "default_flow_style": None, "width": 120}
    return yaml.dump(document, Dumper=_PlainDumper, encoding="utf-8", **options)


def iter_edits(
    documents: Mapping[str, Document], seeded_bugs: Mapping[str, str], seed: int
) -> Iterator[Edit]:
    """Yield edits of one operation each. Half of them change a saga."""
    rng = random.Random(f"costly/{seed}")
    names = [name for name, document in documents.items() if "services" in document]
    groups = [[name for name in names if ("/unit" in name) == is_saga] for is_saga in (True, False)]
    for number in range(10**9):
        name = rng.choice(rng.choice(groups))
        document = copy.deepcopy(documents[name])
        service_name, service = rng.choice(list(document["services"].items()))
        operation_name, operation = rng.choice(list(service["operations"].items()))
        (kind,) = rng.choices(list(EDIT_KINDS), list(EDIT_KINDS.values()))
        bugs, comment = dict(seeded_bugs), ""
        if kind == "comment_only":
            comment = f"# Reviewed in change {number}.\n"
        elif kind == "costly_bug" and "poll" not in operation:
            counters = {"key": "name", "columns": {"total": "int"}, "initial": "present"}
            service.setdefault("tables", {})[f"charges_{number}"] = counters
            step = {"update": f"charges_{number}", "key": "ALL", "set": {"total": "row.total + 1"}}
            operation["steps"].insert(0, step)
            bugs[f"{service_name}.{operation_name}/idempotency"] = "unguarded_increment"
        else:
            kind, values = "costly_step", {"counter": f"change_{number}"}
            step = {"call": "statsd", "values": values, "bookkeeping": True, "on_timeout": []}
            operation["steps"].insert(0, step)
        content = comment.encode() + render_document(document)
        yield Edit(kind, {name: content}, bugs, tuple(document["services"]))
