"""Cycles of calls between operations, and cycles of waits for locks that pass through calls."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.facts import Fact, FactPath
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


class _ServiceLock(NamedTuple):
    service: str
    description: str

    @property
    def wait_path(self) -> FactPath:
        return ("services", self.service, "lock_wait")


def list_transitive_callees(relations: Relations, operation: str) -> list[str]:
    """Return `operation` and all that it calls, each after its callees unless they form a cycle."""
    ordered, visited = [], {operation}
    stack = [(operation, iter(relations.callees.get(operation, ())))]
    while stack:
        callee = next((name for name in stack[-1][1] if name not in visited), None)
        if callee is None:
            ordered.append(stack.pop()[0])
        else:
            visited.add(callee)
            stack.append((callee, iter(relations.callees.get(callee, ()))))
    return ordered


def iter_call_cycles(
    relations: Relations, profile: ServiceProfile, operation: str
) -> Iterator[Hazard]:
    for callee in relations.callees.get(operation, ()):
        if operation in list_transitive_callees(relations, callee):
            reason = (
                f"Its call of {callee} can lead to a call of itself, and no check shows that these "
                "calls end. Give the inner call an operation of its own, or replace one call of "
                "the cycle by a publish."
            )
            yield Hazard(operation, "ends_calls", callee, reason)


def iter_lock_cycles(
    relations: Relations, profile: ServiceProfile, operation: str
) -> Iterator[Hazard]:
    """A callee that needs the very lock of its caller is the subject of `avoids_lock`."""
    service = get_service_name(operation)
    for call, description in profile.footprints[operation].locked_calls:
        held = _ServiceLock(service, description)
        for awaited in sorted(set(_iter_callee_locks(relations, call.target)) - {held}):
            if hazard := _check_lock_cycle(relations, operation, call.target, held, awaited):
                yield hazard


def _check_lock_cycle(
    relations: Relations, operation: str, callee: str, held: _ServiceLock, awaited: _ServiceLock
) -> Hazard | None:
    locks = _collect_blocking_locks(relations, awaited, lambda lock: True)
    if held not in locks:
        return None
    waits = {lock.wait_path: relations.facts.get(lock.wait_path) for lock in sorted(locks)}
    unbounded = _collect_blocking_locks(
        relations, awaited, lambda lock: waits[lock.wait_path] != "bounded"
    )
    if held not in unbounded:
        facts = tuple(Fact(path, "bounded") for path, wait in waits.items() if wait == "bounded")
        return Hazard(operation, "orders_locks", callee, "", consumed_facts=facts)
    reason = (
        f"It holds {held.description} while {callee} waits for {awaited.description} in "
        f"{awaited.service}, whose holder can be waiting for {held.description}. Move the call out "
        "of the lock or transaction, or declare `lock_wait: bounded`."
    )
    paths = sorted({held.wait_path, awaited.wait_path})
    missing_facts = tuple(path for path in paths if waits[path] is None)
    return Hazard(operation, "orders_locks", callee, reason, missing_facts)


def _collect_blocking_locks(
    relations: Relations, first: _ServiceLock, is_unbounded: Callable[[_ServiceLock], bool]
) -> set[_ServiceLock]:
    """Return `first` and each lock for which a chain of holders, from its own, can wait forever."""
    queue = [first] if is_unbounded(first) else []
    found = set(queue)
    for lock in queue:
        for footprint in relations.profiles[lock.service].footprints.values():
            for name, is_callee in footprint.waits.get(lock.description, ()):
                locks = (
                    _iter_callee_locks(relations, name)
                    if is_callee
                    else [_ServiceLock(lock.service, name)]
                )
                awaited = set(filter(is_unbounded, locks)) - found
                queue += awaited
                found |= awaited
    return found


def _iter_callee_locks(relations: Relations, callee: str) -> Iterator[_ServiceLock]:
    for operation in list_transitive_callees(relations, callee):
        service = get_service_name(operation)
        waits = relations.profiles[service].footprints[operation].waits[None]
        yield from (_ServiceLock(service, name) for name, is_callee in waits if not is_callee)
