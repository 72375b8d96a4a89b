"""Builds the model of both releases. What the edit leaves alone stays the same object in it."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from retrycheck.analysis.footprints import Channel, get_output_channel, is_send
from retrycheck.model.compiler.services import CompiledService
from retrycheck.model.declarations import Message, Operation, Service, Table
from retrycheck.model.expressions import Constant
from retrycheck.model.facts import list_definitions
from retrycheck.model.intent import NO_COUNTS
from retrycheck.model.loader import LoadedModel
from retrycheck.model.locations import OperationLocations
from retrycheck.model.steps import Call, Step, Write, iter_steps, map_steps
from retrycheck.rollout.counts import merge_counts
from retrycheck.rollout.declarations import merge_externals
from retrycheck.rollout.interfaces import Interfaces
from retrycheck.rollout.lowering import LoweredOperation
from retrycheck.rollout.merging import NULL
from retrycheck.rollout.operations import find_operation
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import iter_sends
from retrycheck.schema.facts import FactPath, FactValue
from retrycheck.schema.locations import Location
from retrycheck.schema.requirements import Requirement, RequirementName, get_service_name
from retrycheck.schema.values import compute_digest

_NO_LOCATION = Location("", 1, 1)


class ModelAssembler:
    def __init__(
        self,
        base: LoadedModel,
        edit: LoadedModel,
        releases: Releases,
        interfaces: Interfaces,
        lowered: Mapping[str, LoweredOperation],
    ) -> None:
        self._base, self._edit = base, edit
        self._releases, self._interfaces, self._lowered = releases, interfaces, lowered
        self._topics = dict(sorted((releases.old.topics | releases.new.topics).items()))
        # The operations that differ from the edit's.
        self._operations = {name: item.operation for name, item in lowered.items()}

    def build_model(self) -> LoadedModel:
        old, new = self._releases.old, self._releases.new
        self._add_removed_callees()
        self._add_message_users()
        service_names = sorted(set(map(get_service_name, self._operations)))
        for name in service_names:
            for operation in self._list_new_operations(name):
                self._operations.setdefault(operation.name, operation)
        self._operations = {n: self._merge_input(item) for n, item in self._operations.items()}
        operations = defaultdict[str, dict[str, Operation]](dict)
        for name, operation in sorted(self._operations.items()):
            operations[get_service_name(name)][name] = operation
        compiled = self._edit.compiled_services | {
            n: self._compile_service(n, operations[n]) for n in service_names
        }
        compiled = dict(sorted(compiled.items()))
        services = {name: item.service for name, item in compiled.items()}
        externals = {
            name: merge_externals(old.externals.get(name, item), item)
            for name, item in sorted((old.externals | new.externals).items())
        }
        model = replace(
            new,
            topics=new.topics if self._topics == new.topics else self._topics,
            externals=new.externals if externals == new.externals else externals,
            services=services,
            facts=self._merge_facts(),
            content_hash=f"sha256:{compute_digest((old.content_hash, new.content_hash)).hex()}",
            earlier_hash=None,
        )
        keys = [*(f"topic {n}" for n in model.topics), *(f"external {n}" for n in model.externals)]
        known = self._base.declaration_locations | self._edit.declaration_locations
        locations = dict.fromkeys(keys, _NO_LOCATION) | known
        return replace(
            self._edit,
            model=model,
            compiled_services=compiled,
            declaration_locations=locations,
            is_mixed=True,
        )

    def _list_new_operations(self, service_name: str) -> list[Operation]:
        service = self._releases.new.services.get(service_name)
        return list(service.operations.values()) if service else []

    def _add_removed_callees(self) -> None:
        """The base can still call an operation that the edit removes."""
        pending = list(self._operations.values())
        while pending:
            for send in iter_sends(pending.pop()):
                name = send.target if isinstance(send, Call) else ""
                if name and not (
                    name in self._operations or find_operation(self._releases.new, name)
                ):
                    self._operations[name] = callee = self._releases.old.get_operation(name)
                    pending.append(callee)

    def _add_message_users(self) -> None:
        """Add the senders and receivers of each message that differs from the edit's."""
        routes = self._releases.new_routes
        for channel, change in self._interfaces.message_changes.items():
            receivers = routes.list_receivers(channel)
            message = self._topics[channel.name] if channel.is_topic else receivers[0].input
            merged = change.merge_message(change.old, message)
            if merged != message:
                self._topics |= {channel.name: merged} if channel.is_topic else {}
                for operation in (*receivers, *(item for item, _ in routes.list_sends(channel))):
                    self._operations.setdefault(operation.name, operation)

    def _merge_input(self, operation: Operation) -> Operation:
        old = find_operation(self._releases.old, operation.name)
        return replace(operation, input=self._interfaces.merge_input(old, operation))

    def _get_message(self, channel: Channel) -> Message:
        if channel.is_topic:
            return self._topics[channel.name]
        callee = self._operations.get(channel.name)
        return (callee or self._releases.new.get_operation(channel.name)).input

    def _complete_send(self, step: Step) -> Step:
        """A field that the release of `step` lacks is `null`, and such a list is empty."""
        if not is_send(step):
            return step
        values = {
            name: step.values.get(name, Constant(0) if name.endswith(".length") else NULL)
            for name in self._get_message(get_output_channel(step)).fields
        }
        return step if values == step.values else replace(step, values=values)

    def _compile_service(self, name: str, lowered: Mapping[str, Operation]) -> CompiledService:
        empty = Service(name, {}, {}, b"")
        old, new = (m.services.get(name, empty) for m in (self._releases.old, self._releases.new))
        changes = self._interfaces.get_table_changes(name)
        tables = old.tables | new.tables | {key: item.table for key, item in changes.items()}
        tables = dict(sorted(tables.items()))
        operations = {
            key: replace(
                item,
                steps=map_steps(item.steps, self._complete_send),
                requirements=dict(self._iter_requirements(item, tables)),
            )
            for key, item in lowered.items()
        }
        digests = {key: compute_digest(item) for key, item in operations.items()}
        counts = new.counts | {
            key: merge_counts(item, merged, self._releases)
            for key, item in operations.items()
            if key in self._lowered and (merged := self._lowered[key].merged)
        }
        counts = {key: item for key, item in sorted(counts.items()) if item != NO_COUNTS}
        digest = compute_digest((name, tables, digests, new.acceptances, counts))
        service = replace(new, tables=tables, operations=operations, digest=digest, counts=counts)
        table_keys = (f"{name}.{key}" for key in tables)
        return CompiledService(
            digest,
            service,
            digest,
            digests,
            {key: self._locate_operation(item) for key, item in operations.items()},
            {key: _get_table_location(self._edit, key) for key in table_keys},
        )

    def _iter_requirements(
        self, operation: Operation, tables: Mapping[str, Table]
    ) -> Iterator[tuple[RequirementName, Requirement]]:
        """An edit owes the base only the requirements of both, each as the base states it."""
        old = find_operation(self._releases.old, operation.name) or operation
        written = (tables[s.table] for s in iter_steps(operation.steps) if isinstance(s, Write))
        has_assertions = any(t.invariant or t.transitions or t.final_state for t in written)
        for name, requirement in operation.requirements.items():
            if name in old.requirements and (has_assertions or name != "invariants"):
                kept = old.requirements[name]
                peers = [
                    self._operations.get(peer) for peer in (operation.name, *(kept.joined or ()))
                ]
                is_valid = all(peer and {*kept.key} <= peer.input.fields.keys() for peer in peers)
                is_same_identity = old.input.identity == operation.input.identity
                yield name, kept if is_valid and is_same_identity else requirement

    def _locate_operation(self, operation: Operation) -> OperationLocations:
        name = operation.name
        base_name = self._releases.base_names.get(name, name)
        if find_operation(self._releases.new, name) is None:
            own = replace(self._base.locations[base_name], acceptances=())
        else:
            own = self._edit.locations[name]
        if name not in self._lowered or (merged := self._lowered[name].merged) is None:
            return own
        old_steps = self._base.locations[base_name].steps
        steps = tuple(
            own.steps[new] if new is not None else own.operation if old is None else old_steps[old]
            for old, new in merged.origins
        )
        return replace(own, steps=steps)

    def _merge_facts(self) -> dict[FactPath, FactValue]:
        """An attempt of either release can rely only on the facts that both declare."""
        old, new = self._releases.old.facts, self._releases.new.facts
        changes: dict[FactPath, FactValue | None] = {}
        for name in self._operations:
            is_removed = find_operation(self._releases.new, name) is None
            if not (is_removed or (name in self._lowered and self._lowered[name].merged)):
                continue
            for definition in list_definitions("operations"):
                path = ("operations", name, definition.attribute)
                value = self._releases.get_old_fact(name, definition.attribute)
                changes[path] = value if is_removed or value == new.get(path) else None
            for definition in list_definitions("pools"):
                path = ("pools", str(changes["operations", name, "pool"]), definition.attribute)
                changes[path] = (
                    old.get(path) if is_removed or old.get(path) == new.get(path) else None
                )
        removed = {
            "topics": self._topics.keys() - self._releases.new.topics.keys(),
            "externals": self._releases.old.externals.keys() - self._releases.new.externals.keys(),
        }
        for section, names in removed.items():
            paths = ((section, n, d.attribute) for n in names for d in list_definitions(section))
            changes |= {path: old.get(path) for path in paths}
        if all(new.get(path) == value for path, value in changes.items()):
            return new
        return {path: value for path, value in (new | changes).items() if value is not None}


def _get_table_location(loaded: LoadedModel, key: str) -> Location:
    service = loaded.compiled_services.get(get_service_name(key))
    return service.table_locations.get(key, _NO_LOCATION) if service else _NO_LOCATION
