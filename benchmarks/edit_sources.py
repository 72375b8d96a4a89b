"""The base model and the pull requests of a benchmark: generated, or read from a directory."""

import random
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.company import Company, Edit, costly, iter_edits
from retrycheck.files import read_model_files

# The share of the edits that change a costly design, about that of its operations.
COSTLY_EDIT_SHARE = 0.25


@dataclass(frozen=True)
class EditSource:
    """`topic_edits` change the busiest topic."""

    files: Mapping[str, bytes]
    seeded_bugs: dict[str, str]
    edits: Iterator[Edit]
    topic_edits: Iterator[Edit]


class _ListedEdit(msgspec.Struct):
    directory: str
    kind: str
    services: tuple[str, ...]
    seeded_bugs: dict[str, str]


class _Listing(msgspec.Struct):
    seeded_bugs: dict[str, str]
    edits: list[_ListedEdit]


def create_generated_source(
    company: Company, seed: int, weights: Mapping[str, float]
) -> EditSource:
    topic_edits = iter_edits(company, seed, {"busiest_topic": 1})
    edits = iter_edits(company, seed, weights)
    return EditSource(company.files, company.seeded_bugs, edits, topic_edits)


def add_costly_designs(source: EditSource, seed: int, scale: float) -> EditSource:
    documents, rng = costly.build_documents(seed, scale), random.Random(seed)
    files = {name: costly.render_document(document) for name, document in documents.items()}
    costly_edits = costly.iter_edits(documents, source.seeded_bugs, seed)

    def iter_mixed_edits() -> Iterator[Edit]:
        for edit in source.edits:
            while rng.random() < COSTLY_EDIT_SHARE:
                yield next(costly_edits)
            yield edit

    all_files = {**source.files, **files}
    return EditSource(all_files, source.seeded_bugs, iter_mixed_edits(), source.topic_edits)


def read_source(directory: Path) -> EditSource:
    """Read `base/`, `workload.json` and the directories of changed files that it lists."""
    listing = msgspec.json.decode((directory / "workload.json").read_bytes(), type=_Listing)
    edits = [
        Edit(e.kind, dict(read_model_files(directory / e.directory)), e.seeded_bugs, e.services)
        for e in listing.edits
    ]
    return EditSource(
        read_model_files(directory / "base"),
        listing.seeded_bugs,
        (edit for edit in edits if edit.kind != "busiest_topic"),
        (edit for edit in edits if edit.kind == "busiest_topic"),
    )
