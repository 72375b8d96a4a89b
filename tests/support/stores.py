"""Synchronous access to a store, and builders of what it holds."""

import asyncio
import hashlib
import io
import uuid

from retrycheck.client.compression import decompress_frames
from retrycheck.client.manifest import build_manifest
from retrycheck.client.names import generate_run_id
from retrycheck.schema.options import RunOptions
from retrycheck.service.storage import projects, runs
from retrycheck.service.storage.acknowledgements.directory import get_default_path
from retrycheck.service.storage.acknowledgements.keeper import LogKeeper
from retrycheck.service.storage.admission import ADMIT_RUN, NewRun
from retrycheck.service.storage.backup import write_backup
from retrycheck.service.storage.blobs import compress_blobs, read_frames
from retrycheck.service.storage.leases import CLAIM_RUNS, END_RUN, Claim, Completion, Outcome
from retrycheck.service.storage.manifests import VerifiedFiles
from retrycheck.service.storage.queue import QueueLimit
from retrycheck.service.storage.reports import build_pages, find_missing_chunks, read_chunk_digests
from retrycheck.service.storage.runs import get_run
from retrycheck.service.storage.servers import ServerIdentity
from retrycheck.service.storage.transactions import Mode
from retrycheck.service.storage.urls import open_database

VERSION = "version-1"


def create_blobs(contents):
    return compress_blobs((hashlib.sha256(content).digest(), content) for content in contents)


def split_files(files):
    """Return the page digests of `files`, and the content of each page and file by digest."""
    page_digests, blobs = build_manifest(files)
    contents = {bytes.fromhex(digest): content for digest, content in blobs.items()}
    return [bytes.fromhex(digest) for digest in page_digests], contents


def create_run(contents=None, **members):
    """Return a submission that carries all of its files."""
    page_digests, blobs = split_files(contents or {"model.yaml": uuid.uuid4().bytes})
    return NewRun(
        id=generate_run_id(),
        submitter="alice",
        idempotency_key=uuid.uuid4().hex,
        files=VerifiedFiles(b"".join(page_digests), new_blobs=create_blobs(blobs.values())),
        options=RunOptions(),
        deadline_seconds=100.0,
        checker_version=VERSION,
        queue_limit=QueueLimit(1000),
    )._replace(**members)


class Store:
    def __init__(self, url, **keywords):
        self.url = url
        self.database = open_database(url, thread_count=4, **keywords)

    def close(self):
        self.database.close()

    def write(self, function, *arguments):
        return asyncio.run(self.database.run(Mode.WRITE, function, *arguments))

    def read(self, function, *arguments):
        return asyncio.run(self.database.run(Mode.READ, function, *arguments))

    def write_in_batch(self, *calls):
        """Submit pairs of an operation and a request together. Return results or exceptions."""

        async def submit_calls():
            futures = [self.database.write_in_batch(*call) for call in calls]
            return await asyncio.gather(*futures, return_exceptions=True)

        return asyncio.run(submit_calls())

    def write_one(self, operation, request):
        (result,) = self.write_in_batch((operation, request))
        if isinstance(result, Exception):
            raise result
        return result

    def query(self, sql, *parameters):
        return self.write(lambda transaction: transaction.query(sql, *parameters))

    def count_rows(self, table):
        return self.query(f"SELECT count(*) FROM {table}")[0][0]

    def admit_run(self, run):
        return self.write_one(ADMIT_RUN, run)

    def claim_runs(self, server_id="server", version=VERSION, run_count=100, excluded=()):
        return self.write_one(CLAIM_RUNS, Claim(server_id, version, run_count, excluded))

    def start_run(self, run=None, server_id="server"):
        """Admit and claim a run in one transaction, as an idle server does. Return its lease."""
        run = run or create_run()
        claim = Claim(server_id, run.checker_version, 1)
        _, (lease,) = self.write_in_batch((ADMIT_RUN, run), (CLAIM_RUNS, claim))
        return lease

    def end_run(self, lease, outcome):
        return self.write_one(END_RUN, Completion(lease, outcome))

    def finish_run(self, chunks, run=None, is_reusable=True):
        lease = self.start_run(run)
        self.end_run(lease, self.build_outcome(chunks, is_reusable))
        return lease.fence.run_id

    def build_outcome(self, chunks, is_reusable=True):
        """Return the outcome of a report that consists of `chunks`, as a planner would."""
        blobs = create_blobs(chunks)
        pages = build_pages([blob.digest for blob in blobs])
        missing_digests = asyncio.run(find_missing_chunks(self.database, pages))
        missing_blobs = [blob for blob in blobs if blob.digest in missing_digests]
        return Outcome("finished", None, "sha256:0", is_reusable, pages, missing_blobs)

    def get_status(self, run_id):
        return self.read(get_run, run_id).status

    def read_report(self, run_id):
        digests = self.read(get_run, run_id).report_page_digests
        pages = asyncio.run(read_chunk_digests(self.database, digests))
        chunk_digests = [chunk for digest in digests for chunk in pages[digest]]
        frames = asyncio.run(read_frames(self.database, set(chunk_digests)))
        return b"".join(decompress_frames(frames[digest]) for digest in chunk_digests)


class LoggedStore(Store):
    """A store with the log of a server, whose background work runs only on demand."""

    def __init__(self, url, log_path=None):
        super().__init__(url)
        server = ServerIdentity(uuid.uuid4().hex, "test", VERSION)
        self.log = LogKeeper(
            self.database, self.database, log_path or get_default_path(url), server
        )

        self.log.wait_for_scrub = self._scrub_store

    def close(self):
        super().close()
        self.log.close()

    def run_maintenance(self):
        asyncio.run(self._scrub_store())
        asyncio.run(self.log.maintain_segments())
        return self

    async def _scrub_store(self, _subject=None):
        await self.log.synchronize()
        for _ in range(10):
            await self.log.scrub_store(is_forced=True)
            await self.log.synchronize()
            if not self.log.is_scrub_requested():
                return
        raise AssertionError("the repair does not converge")


def publish_project(store, name):
    assert try_first_publication(store, name)


def try_first_publication(store, name):
    run = create_run(project=name, details=runs.RunDetails(labels={"project": name}))
    request = projects.PublicationRequest("alice", run.idempotency_key, b"", name, "a", run.files)
    change = projects.HeadChange(projects.Head(), {"a": None}, run)
    return store.write(projects.save_publication, request, change)


def count_backup_rows(store):
    return asyncio.run(store.database.run(Mode.SNAPSHOT, write_backup, io.BytesIO()))
