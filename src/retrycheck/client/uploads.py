"""Sends a submission or a publication with the files that the service lacks.

This module does not import msgspec, so that `submit` imports it while the service works.
"""

import binascii
import json
import os
from collections.abc import Mapping
from http import HTTPStatus
from typing import Any

from retrycheck.batching import iter_sized_batches
from retrycheck.client.connection import Response
from retrycheck.client.errors import ServiceError
from retrycheck.client.manifest import Manifest, build_manifest
from retrycheck.client.transport import Request, Transport

RUNS_PATH = "/v1/runs"

# A model up to this size is sent whole, which saves two round trips.
_SMALL_MODEL_BYTES = 2**16
_UPLOAD_BATCH_BYTES = 2**21
# Pages, then files, then the submission. A failover of the store can undo an upload.
_MAX_SUBMISSION_ROUNDS = 10


class FileSender:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._sent_digests = frozenset[str]()

    def send_files(
        self,
        path: str,
        members: Mapping[str, object],
        files: Mapping[str, bytes] | None,
        idempotency_key: str | None = None,
    ) -> Response:
        """Post `members` of a `RunRequest` and the manifest of `files`, until none is missing."""
        # During an upgrade, a server refuses the members that its release lacks.
        body = {name: value for name, value in members.items() if value not in (None, {})}
        manifest = build_manifest(files or {})
        if files is not None:
            body["manifest"] = manifest.page_digests
        blobs = self._select_first_blobs(manifest)
        headers = {"Idempotency-Key": idempotency_key or os.urandom(16).hex()}
        for _ in range(_MAX_SUBMISSION_ROUNDS):
            content = _encode_body(body, blobs)
            request = Request("POST", path, headers, content, expected_status=HTTPStatus.CONFLICT)
            if (response := self._transport.send_request(request)).status != HTTPStatus.CONFLICT:
                self._sent_digests = frozenset(manifest.blobs)
                return response
            # A refused request stores nothing, so its own blobs are needed again.
            blobs = self._upload_if_large(blobs | _select_missing_blobs(manifest, response))
        raise ServiceError("the service keeps losing the uploaded files")

    def _select_first_blobs(self, manifest: Manifest) -> dict[str, bytes]:
        blobs = {d: blob for d, blob in manifest.blobs.items() if d not in self._sent_digests}
        # What a model adds to its base, which this client sent before, is likely to be new.
        max_bytes = _UPLOAD_BATCH_BYTES if len(blobs) < len(manifest.blobs) else _SMALL_MODEL_BYTES
        return blobs if sum(map(len, blobs.values())) <= max_bytes else {}

    def _upload_if_large(self, blobs: dict[str, bytes]) -> dict[str, bytes]:
        """Return the blobs that the next attempt must carry."""
        if sum(map(len, blobs.values())) <= _UPLOAD_BATCH_BYTES:
            return blobs
        for digests in iter_sized_batches(blobs, lambda d: len(blobs[d]), _UPLOAD_BATCH_BYTES):
            body = _encode_body({}, {digest: blobs[digest] for digest in digests})
            self._transport.send_request(Request("POST", "/v1/blobs", body=body))
        return {}


def _select_missing_blobs(manifest: Manifest, refusal: Response) -> dict[str, bytes]:
    try:
        return {digest: manifest.blobs[digest] for digest in _read_member(refusal, "missing")}
    except (KeyError, TypeError):
        raise ServiceError("the server answered with status 409, but names no sent file") from None


def _read_member(response: Response, name: str) -> Any:
    try:
        return json.loads(response.body)[name]
    except (ValueError, LookupError, TypeError, RecursionError):
        return None


def _encode_body(members: Mapping[str, object], blobs: Mapping[str, bytes]) -> bytes:
    texts = {d: binascii.b2a_base64(blob, newline=False).decode() for d, blob in blobs.items()}
    return json.dumps({**members, "blobs": texts} if texts else members).encode()
