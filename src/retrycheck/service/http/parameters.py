"""Validates the token, the headers and the parameters of a request."""

import re
import secrets
from typing import Any

import msgspec
from aiohttp import web

from retrycheck.client import limits
from retrycheck.client.names import check_label, check_name
from retrycheck.service.errors import ForbiddenError, InvalidRequestError
from retrycheck.service.storage.runs import RunFilter
from retrycheck.service.storage.tokens import TokenRecord
from retrycheck.service.submissions import Sender

TOKEN = web.RequestKey("token", TokenRecord)

_IDEMPOTENCY_KEY = re.compile(rf"[ -~]{{1,{limits.MAX_IDEMPOTENCY_KEY_LENGTH}}}")


def get_submitter(request: web.Request) -> str:
    """Return the submitter of a token that may submit."""
    if not request[TOKEN].can_submit:
        raise ForbiddenError("this token may only read; the request needs the scope submit")
    return request[TOKEN].submitter


def get_sender(request: web.Request) -> Sender:
    idempotency_key = request.headers.get("Idempotency-Key", secrets.token_hex(16))
    if not _IDEMPOTENCY_KEY.fullmatch(idempotency_key):
        raise InvalidRequestError(
            f"Idempotency-Key must have 1 to {limits.MAX_IDEMPOTENCY_KEY_LENGTH} "
            "printable ASCII characters"
        )
    return Sender(get_submitter(request), idempotency_key)


def get_number(request: web.Request, name: str, number_type: Any, default: float) -> float:
    text = request.query.get(name, str(default))
    try:
        return float(msgspec.convert(text, number_type, strict=False))
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid parameter {name}={text!r}: {error}") from error


def get_path_name(request: web.Request, subject: str) -> str:
    """Return the `project` or the `component` in the path."""
    try:
        check_name(subject, request.match_info[subject])
    except ValueError as error:
        raise InvalidRequestError(str(error)) from error
    return request.match_info[subject]


def get_run_filter(request: web.Request) -> RunFilter:
    query = request.query
    labels: list[tuple[str, str]] = []
    try:
        for subject in query.keys() & {"project", "component"}:
            check_name(subject, query[subject])
        for text in query.getall("label", []):
            key, separator, value = text.partition("=")
            if not separator or len(labels) == limits.MAX_LABEL_COUNT:
                count = limits.MAX_LABEL_COUNT
                raise ValueError(f"`label` must be KEY=VALUE, at most {count} times, not {text!r}")
            check_label(key, value)
            labels.append((key, value))
    except ValueError as error:
        raise InvalidRequestError(str(error)) from error
    return RunFilter(query.get("project"), query.get("component"), labels, query.get("before"))
