"""Carries a warm pipeline over to another process, which then plans only what its edit affects.

The snapshot has the decided graph, the verdicts and the report's sections. Profiles, plans and
checks are too large to restore, so each becomes a proxy that builds it again on first use.
"""

import contextlib
import functools
import io
import pickle
import zlib
from collections.abc import Callable
from types import NoneType
from typing import Any, cast
from weakref import WeakKeyDictionary, WeakValueDictionary

import msgspec
from msgspec.structs import replace

from retrycheck.checker.version import get_checker_version
from retrycheck.model.compiler.services import CompiledService
from retrycheck.model.declarations import Model, Service
from retrycheck.model.linking.memo import pause_garbage_collection
from retrycheck.model.loader import LoadedModel
from retrycheck.pipeline.run import Pipeline
from retrycheck.planner.planner import RunPlan, ServicePlan
from retrycheck.planner.verdicts import ServiceDecider, ServiceVerdicts
from retrycheck.premises.checks import Check
from retrycheck.premises.composed_checks import ComposedCheck
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import OmittedError
from retrycheck.relations.work_limit import WorkLimitError
from retrycheck.schema.requirements import get_service_name

_CHECKSUM_BYTES = 4
# Writing a snapshot takes as long as planning this fraction of the model.
_MAX_PLANNED_FRACTION = 0.05
# A snapshot can create only these classes and those of `_DATA_PACKAGES`, none of which does I/O.
_CONTAINERS = {
    "builtins": ("dict", "frozenset", "set", "list", "bool", "int", "str"),
    "collections": ("Counter", "defaultdict"),
    "weakref": ("WeakKeyDictionary", "WeakValueDictionary"),
}
_DATA_PACKAGES = tuple(
    f"retrycheck.{package}."
    for package in (
        "schema",
        "model",
        "analysis",
        "slices",
        "relations",
        "lints",
        "premises",
        "planner",
    )
)
_DATA_MODULES = (
    "retrycheck.pipeline.run",
    "retrycheck.pipeline.outages",
    "retrycheck.report.blocker_sets",
    "retrycheck.report.build",
    "retrycheck.report.chunks",
    "retrycheck.report.exposed_steps",
    "retrycheck.report.hazard_steps",
    "retrycheck.report.model_members",
    "retrycheck.report.root_causes",
    "retrycheck.report.sections",
    "retrycheck.report.service_memos",
    "retrycheck.report.totals",
)


class _Proxy:
    """Stands for the object that `create` builds from `arguments`."""

    def __init__(self, *arguments: object) -> None:
        self.arguments = arguments

    def create(self, *arguments: Any) -> object:
        raise NotImplementedError

    @functools.cached_property
    def target(self) -> Any:
        return self.create(*self.arguments)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.target, name)

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), self.arguments


class _ProfileProxy(_Proxy):
    def create(self, *arguments: Any) -> ServiceProfile:
        return ServiceProfile(msgspec.msgpack.decode(arguments[0], type=Service))


class _PlanProxy(_Proxy):
    @property
    def profile(self) -> object:
        return self.arguments[0]

    @functools.cached_property
    def context(self) -> Any:
        return _Unpickler(io.BytesIO(cast(bytes, self.arguments[1])), {}).load()

    def create(self, *arguments: Any) -> ServicePlan:
        profile, _, options = arguments
        return ServicePlan(
            profile.target, self.context, options, get_checker_version(), WeakValueDictionary()
        )


class _CheckProxy(_Proxy):
    def create(self, *arguments: Any) -> Check:
        plan, goal = arguments
        check: Check = plan.target.get_member(goal).check
        return check


class _ChangedSource:
    """Equals the positions of no service, so a section that cites it is encoded again."""

    locations = None
    digest = b""


class _ServiceDigests(dict[str, Any]):
    """The services of a model, of which a snapshot stores only the digests."""


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, plan: RunPlan) -> None:
        super().__init__(file)
        self._plan = plan

    def reducer_override(self, value: Any) -> Any:
        match value:
            case ServiceProfile():
                return _ProfileProxy, (msgspec.msgpack.encode(value.service),)
            case ServicePlan():
                return _PlanProxy, (value.profile, pickle.dumps(value.context), value.options)
            case Check() if not isinstance(value, ComposedCheck):
                goal = value.source.goal
                return _CheckProxy, (
                    self._plan.services.get(get_service_name(goal.operation)),
                    goal,
                )
            case ServiceVerdicts():
                # The report's section stands for the obligations.
                return ServiceVerdicts, ((None,) * bool(value.obligations),)
            case CompiledService():
                return _find_source, (value.service.name, value.cache_key)
            case Model() if value.services:
                return replace(value, services=_ServiceDigests(value.services)).__reduce__()
            case _ServiceDigests():
                return _find_services, ({name: each.digest for name, each in value.items()},)
            case type() if value is NoneType:
                return _get_none_type, ()
            case Exception() if not isinstance(value, WorkLimitError):
                return OmittedError, ()
            case ServiceDecider() | WeakValueDictionary():
                return type(value), ()
            case WeakKeyDictionary():
                return WeakKeyDictionary, (dict(value),)
        return NotImplemented


def _get_none_type(*, sources: object) -> type:
    """Its usual pickle calls `type`, with which a snapshot could define classes."""
    return NoneType


def _find_source(
    name: str, cache_key: bytes, *, sources: dict[str, CompiledService]
) -> CompiledService | _ChangedSource:
    source = sources.get(name)
    return source if source and source.cache_key == cache_key else _ChangedSource()


def _find_services(
    digests: dict[str, bytes], *, sources: dict[str, CompiledService]
) -> dict[str, Service | _ChangedSource]:
    return {
        name: source.service
        if (source := sources.get(name)) and source.service.digest == digest
        else _ChangedSource()
        for name, digest in digests.items()
    }


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, sources: dict[str, CompiledService]) -> None:
        super().__init__(file)
        self._sources = sources

    def find_class(self, module: str, name: str) -> Callable[..., Any]:
        for function in (_find_source, _find_services, _get_none_type):
            if (module, name) == (__name__, function.__name__):
                return functools.partial(function, sources=self._sources)
        is_own = module.startswith(_DATA_PACKAGES) or module in (*_DATA_MODULES, __name__)
        if (is_own and "." not in name) or name in _CONTAINERS.get(module, ()):
            found = super().find_class(module, name)
            if isinstance(found, type) and found.__module__ == module:
                return found
        raise pickle.UnpicklingError(f"a snapshot cannot hold {module}.{name}")


def encode_pipeline(pipeline: Pipeline) -> bytes:
    """The last run of `pipeline` must have been planned, and none may be in progress."""
    file, plan = io.BytesIO(), pipeline.latest_plan
    assert plan is not None
    pipeline.forget_earlier_runs()
    pipeline.forget_executions()
    with pause_garbage_collection():
        _Pickler(file, plan).dump(pipeline)
    return _build_header(file.getbuffer()) + file.getvalue()


def decode_pipeline(encoded: bytes, loaded: LoadedModel) -> Pipeline:
    """Return a new pipeline if `encoded` is corrupt or of another checker version."""
    file, pipeline = io.BytesIO(encoded), Pipeline()
    header = file.read(len(_build_header(b"")))
    if header == _build_header(memoryview(encoded)[len(header) :]):
        with contextlib.suppress(pickle.UnpicklingError), pause_garbage_collection():
            pipeline = _Unpickler(file, loaded.compiled_services).load()
            pipeline.is_restored = True
    return pipeline


def should_encode(pipeline: Pipeline) -> bool:
    """Tell whether the last run planned enough services that no snapshot had."""
    plans = pipeline.latest_plan.services.values() if pipeline.latest_plan else ()
    return sum(type(plan) is ServicePlan for plan in plans) > _MAX_PLANNED_FRACTION * len(plans)


def _build_header(body: bytes | memoryview) -> bytes:
    return get_checker_version().encode() + b"\n" + zlib.crc32(body).to_bytes(_CHECKSUM_BYTES)
