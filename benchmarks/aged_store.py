"""Fills a store with the rows of earlier runs, which all repeat the outcome of one real run.

The numbers of rows are those of production. Their contents are smaller, to fit a disk.
"""

import random
import time

import msgspec

from retrycheck.service.storage import runs
from retrycheck.service.storage.acknowledgements import counts, rows
from retrycheck.service.storage.acknowledgements.log import _compute_run_checksum
from retrycheck.service.storage.blobs import insert_blobs
from retrycheck.service.storage.results import DEFAULT_RETENTION_DAYS, SECONDS_PER_DAY
from tests.support.stores import create_blobs

PROJECT = "freight"
RUNS_PER_DAY = 4000
COMPONENT_COUNT = 420
# One run in this many is a publication.
PUBLICATION_INTERVAL = 5
BLOBS_PER_RUN = 3
BLOB_BYTES = 250
RESULTS_PER_RUN = 6
# Segments of 16 MiB for runs of 30 kB, a backup for each of three servers, and `admin` commands.
SEGMENTS_PER_DAY = 20


def fill_store(store, template_id, day_count):
    """The project of the run `template_id` must have one publication."""
    template = store.read(rows.read_rows, "runs", [template_id])[template_id]
    identity = store.read(counts.list_identities)[0].id
    for day in range(day_count):
        store.write(_insert_day, template, identity, day, day_count)
    version = day_count * RUNS_PER_DAY // PUBLICATION_INTERVAL + 1
    store.query("UPDATE projects SET version = ?", version)


def _insert_day(transaction, template, identity, day, day_count):
    transaction.set_idle_timeout(0)
    generator = random.Random(day)
    start_time = time.time() - (day_count - day) * SECONDS_PER_DAY
    new_runs, labels, publications = [], [], []
    for number in range(day * RUNS_PER_DAY, (day + 1) * RUNS_PER_DAY):
        prefix = template["id"][:4] + generator.randbytes(20).hex()[: len(template["id"]) - 10]
        run_id, commit = prefix + _compute_run_checksum(identity, prefix), f"{number:040x}"
        component = f"service{int(COMPONENT_COUNT ** generator.random())}"
        is_publication = number % PUBLICATION_INTERVAL == 0
        branch = "main" if is_publication else f"change{number // PUBLICATION_INTERVAL}"
        details = runs.RunDetails({"commit": commit, "branch": branch}, None, is_publication)
        submitted_at = start_time + number % RUNS_PER_DAY
        row = template | {
            "id": run_id,
            "idempotency_key": (key := generator.randbytes(16).hex()),
            "content_digest": generator.randbytes(32),
            "submitted_at": submitted_at,
            "finished_at": submitted_at + 1,
            "component": component,
            "details": msgspec.json.encode(details).decode(),
        }
        new_runs.append(row | {"outcome_checksum": runs.compute_outcome_checksum(row)})
        labels += [(*label, run_id) for label in details.labels.items()]
        if is_publication:
            version = number // PUBLICATION_INTERVAL + 2
            publications.append(
                (row["submitter"], key, bytes(32), PROJECT, component, version, run_id, commit)
            )
    columns = [name for name, value in new_runs[0].items() if value is not None]
    transaction.execute_many(
        f"INSERT INTO runs ({', '.join(columns)}) VALUES ({', '.join('?' * len(columns))})",
        [[row[name] for name in columns] for row in new_runs],
    )
    runs.index_runs(transaction, new_runs)
    transaction.insert_rows("INSERT INTO run_labels {rows}", labels)
    transaction.insert_rows(
        "INSERT INTO publications (submitter, idempotency_key, request_digest, project, component, "
        "version, run_id, commit_id) {rows}",
        publications,
    )
    contents = (generator.randbytes(BLOB_BYTES) for _ in range(RUNS_PER_DAY * BLOBS_PER_RUN))
    insert_blobs(transaction, blobs := create_blobs(contents), is_pinned=True)
    listings = [blob.digest for blob in blobs[::BLOBS_PER_RUN]]
    pages = [
        (page.digest, each) for page, each in zip(create_blobs(listings), listings, strict=True)
    ]
    transaction.insert_rows("INSERT INTO report_pages {rows}", pages)
    if day >= day_count - DEFAULT_RETENTION_DAYS + 1:
        used_day = int(start_time // SECONDS_PER_DAY)
        results = [
            (generator.randbytes(32), bytes(32), used_day, generator.randbytes(100))
            for _ in range(RUNS_PER_DAY * RESULTS_PER_RUN)
        ]
        transaction.insert_rows("INSERT INTO cached_results {rows}", results)
    segment = counts.Segment("", "0" * 16, "the server a", 1, 400, 0, 400, time.time(), "/backup")
    segment_ids = (
        f"{identity}-{int(start_time):011}{index:09}-0" for index in range(SEGMENTS_PER_DAY)
    )
    counts.raise_counts(transaction, [segment._replace(id=each) for each in segment_ids])
