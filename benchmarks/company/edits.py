"""A seeded day of pull requests. Each is one small edit of the same base company."""

import copy
import hashlib
import itertools
import random
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from benchmarks.company.assembly import Company, get_seeded_bugs
from benchmarks.company.bugs import get_applicable_bugs
from benchmarks.company.designs import (
    MAX_STEP_COUNT,
    Handler,
    Service,
    Step,
    Topic,
    iter_fragment_steps,
)
from benchmarks.company.files import render_service_files, render_topic_files
from benchmarks.company.forwarding import is_forwarding_publish
from benchmarks.company.fragments import FragmentGenerator, choose_topic
from benchmarks.company.sagas.bugs import list_applicable_saga_bugs
from benchmarks.company.services import (
    ServiceDesigner,
    count_steps,
    get_satisfied_requirements,
)
from benchmarks.company.wide.assembly import seed_wide_bug

# The relative frequency of each kind of edit.
EDIT_KINDS: Mapping[str, float] = {
    "handler_step": 30,
    "comment_only": 12,
    "new_operation": 8,
    "new_subscriber": 6,
    "new_peer": 6,
    "table": 8,
    "runtime_fact": 9,
    "requirement": 6,
    "bug_introduced": 4,
    "bug_fixed": 2,
    "ordinary_topic": 4,
    "busiest_topic": 0.5,
    "revert": 4.5,
    "wide_handler": 10,
    "new_forward": 8,
    "forward_removed": 8,
    "saga_step": 10,
    "saga_bug": 2,
    "platform_step": 1,
}
# Only the tangled company has these.
TANGLED_EDIT_KINDS = ("new_forward", "forward_removed")
# Only the flows company has these.
FLOW_EDIT_KINDS = ("saga_step", "saga_bug", "platform_step")
MAX_ATTEMPT_COUNT = 2000
WIDE_BUG_EDIT_PROBABILITY = 0.2
# The topics below this index are not ordinary: an edit of each touches a large part of the company.
FIRST_ORDINARY_TOPIC_INDEX = 3


@dataclass(frozen=True)
class Edit:
    """`changed_files` replaces files of the base. `seeded_bugs` covers the whole edited model.

    `services` names the services whose files changed.
    """

    kind: str
    changed_files: dict[str, bytes]
    seeded_bugs: dict[str, str]
    services: tuple[str, ...] = ()


@dataclass
class _Draft:
    """Edited copies of the designs. `number` makes new names unique within a day."""

    number: int
    services: list[Service]
    topics: list[Topic] = field(default_factory=list)


def iter_edits(
    company: Company, seed: int, weights: Mapping[str, float] = EDIT_KINDS
) -> Iterator[Edit]:
    """Yield edits without end, with kinds drawn by `weights`.

    Only a revert repeats content: that of the base or of an earlier edit. When a kind has no new
    content left, as when every bug has had its fix, it is no longer drawn.
    """
    editor, remaining_weights = _Editor(company, random.Random(seed)), dict(weights)
    if not any(service.wide_aggregates for service in company.services):
        remaining_weights.pop("wide_handler", None)
    for kind in () if company.catalog.options.is_tangled else TANGLED_EDIT_KINDS:
        remaining_weights.pop(kind, None)
    for kind in () if company.catalog.options.has_flows else FLOW_EDIT_KINDS:
        remaining_weights.pop(kind, None)
    while remaining_weights:
        (kind,) = editor.rng.choices(list(remaining_weights), list(remaining_weights.values()))
        if edit := editor.generate_edit(kind):
            yield edit
        else:
            del remaining_weights[kind]


def _list_announcements(service: Service, topic: Topic) -> list[Step]:
    steps = (role.saga.announcement for role in service.list_coordinator_roles())
    return [step for step in steps if step["publish"] == topic.name]


class _Editor:
    """Each `edit_<kind>` method changes a draft, and leaves it unchanged if it does not apply."""

    def __init__(self, company: Company, rng: random.Random):
        self.company = company
        self.rng = rng
        self.services = rng.sample(company.services, len(company.services))
        ranks = range(1, len(self.services) + 1)
        self.cumulative_weights = list(itertools.accumulate(1 / rank for rank in ranks))
        self.history = [Edit("revert", {}, company.seeded_bugs)]
        self.content_digests: set[bytes] = set()
        self.numbers = itertools.count(rng.randrange(1000, 9000))

    def generate_edit(self, kind: str) -> Edit | None:
        if kind == "revert":
            earlier = self.rng.choice(self.history)
            return Edit(kind, earlier.changed_files, earlier.seeded_bugs, earlier.services)
        for _ in range(MAX_ATTEMPT_COUNT):
            (service,) = self.rng.choices(self.services, cum_weights=self.cumulative_weights)
            if kind == "bug_fixed" and not any(handler.bug for handler in service.handlers):
                continue
            if kind == "wide_handler" and not service.wide_aggregates:
                continue
            if kind in FLOW_EDIT_KINDS and not (service.saga_roles or service.platform_roles):
                continue
            draft = _Draft(next(self.numbers), [copy.deepcopy(service)])
            getattr(self, f"edit_{kind}")(draft)
            edit = self._render_edit(kind, draft)
            digest = hashlib.sha256(repr(sorted(edit.changed_files.items())).encode()).digest()
            if edit.changed_files and digest not in self.content_digests:
                self.content_digests.add(digest)
                self.history.append(edit)
                return edit
        return None

    def _render_edit(self, kind: str, draft: _Draft) -> Edit:
        names = tuple(service.name for service in draft.services)
        files: dict[str, bytes] = {}
        bugs = {
            i: bug for i, bug in self.company.seeded_bugs.items() if i.split(".")[0] not in names
        }
        for service in draft.services:
            files.update(render_service_files(service))
            bugs.update(get_seeded_bugs(service))
        for topic in draft.topics:
            files.update(render_topic_files(topic))
        changed_files = {n: text for n, text in files.items() if self.company.files.get(n) != text}
        return Edit(kind, changed_files, bugs, names)

    def _choose_correct_handler(self, draft: _Draft) -> Handler | None:
        handlers = [handler for handler in draft.services[0].handlers if not handler.bug]
        return self.rng.choice(handlers) if handlers else None

    def _create_designer(self, draft: _Draft) -> ServiceDesigner:
        return ServiceDesigner(self.company.catalog, draft.services[0], self.rng)

    def edit_handler_step(self, draft: _Draft) -> None:
        handler = self._choose_correct_handler(draft)
        if not handler or handler.action in ("query", "notify"):
            return
        fragments = FragmentGenerator(self.company.catalog, draft.services[0], handler, self.rng)
        if count_steps(handler) > MAX_STEP_COUNT - 4:
            return
        if handler.action == "relay":
            key = fragments.build_provider_key(f"form_{draft.number}")
            archive_call = {"call": "document_archive", "key": key}
            handler.calls_before += fragments.generate_direct_publish() or [archive_call]
            return
        steps = handler.success_steps
        # A read and the branch that uses it form one fragment, so new steps go at either end.
        if any("if" in step or "read" in step for step in steps):
            new_steps = fragments.generate_outbox_publish() or fragments.generate_total_update()
        else:
            new_steps = fragments.generate_secondary_steps(1)
        for step in new_steps:
            if "entry_type" in step.get("values", ()):
                step["values"]["entry_type"] = f"notice_{draft.number}"
        handler.success_steps = self.rng.choice([steps + new_steps, new_steps + steps])

    def edit_new_forward(self, draft: _Draft) -> None:
        """Add a publish under the identity of the input, which can close a cycle."""
        handler = self._choose_correct_handler(draft)
        if handler and handler.success_steps and count_steps(handler) < MAX_STEP_COUNT:
            service = draft.services[0]
            fragments = FragmentGenerator(self.company.catalog, service, handler, self.rng)
            handler.success_steps += filter(
                is_forwarding_publish, fragments.generate_outbox_publish()
            )

    def edit_forward_removed(self, draft: _Draft) -> None:
        """Generate the identity of a message, as the advice for a collision says."""
        if handler := self._choose_correct_handler(draft):
            steps = iter_fragment_steps(handler)
            if publishes := [s for s in steps if "outbox" in s and is_forwarding_publish(s)]:
                self.rng.choice(publishes)["values"]["event_id"] = "fresh()"

    def edit_wide_handler(self, draft: _Draft) -> None:
        """Add an optional step to a wide handler, and sometimes a bug or its fix instead."""
        aggregate = self.rng.choice(draft.services[0].wide_aggregates)
        if self.rng.random() >= WIDE_BUG_EDIT_PROBABILITY:
            aggregate.edit_numbers.append(draft.number)
        elif aggregate.bug:
            aggregate.bug = None
        else:
            seed_wide_bug(aggregate, self.rng)

    def edit_saga_step(self, draft: _Draft) -> None:
        if roles := draft.services[0].saga_roles:
            self.rng.choice(roles).edit_numbers.append(draft.number)

    def edit_platform_step(self, draft: _Draft) -> None:
        if roles := draft.services[0].platform_roles:
            self.rng.choice(roles).edit_numbers.append(draft.number)

    def edit_saga_bug(self, draft: _Draft) -> None:
        """Add a bug to a saga that has none."""
        known_bugs = self.company.seeded_bugs
        roles = draft.services[0].saga_roles
        if roles := [role for role in roles if f"{role.saga.name}/invariants" not in known_bugs]:
            role = self.rng.choice(roles)
            role.bug = self.rng.choice(list_applicable_saga_bugs(role))

    def edit_comment_only(self, draft: _Draft) -> None:
        draft.services[0].comment = f"See change request {draft.number}."

    def edit_new_operation(self, draft: _Draft) -> None:
        entities = {handler.aggregate.entity.name for handler in draft.services[0].handlers}
        if topics := [t for t in self.company.topics if t.entity.name not in entities]:
            self._create_designer(draft).add_aggregate(choose_topic(topics, self.rng), 1)

    def edit_new_subscriber(self, draft: _Draft) -> None:
        designer = self._create_designer(draft)
        aggregate = self.rng.choice(draft.services[0].handlers).aggregate
        if topics := designer.get_subscribable_topics(aggregate):
            designer.add_handler(aggregate, choose_topic(topics, self.rng))

    def edit_new_peer(self, draft: _Draft) -> None:
        aggregate = self.rng.choice(draft.services[0].handlers).aggregate
        if aggregate.discipline != "stateless":
            self._create_designer(draft).add_handler(aggregate)

    def edit_table(self, draft: _Draft) -> None:
        aggregate = self.rng.choice(draft.services[0].handlers).aggregate
        aggregate.added_columns[f"attribute_{draft.number}"] = self.rng.choice(["string", "int"])

    def edit_runtime_fact(self, draft: _Draft) -> None:
        service, handler = draft.services[0], self._choose_correct_handler(draft)
        service.has_runtime_file = True
        pool = service.pools[self.rng.choice(list(service.pools))]
        if not handler or self.rng.random() < 0.5:
            pool["concurrency"] = self.rng.randint(2, 256)
        elif handler.topic and self.rng.random() < 0.6:
            name, values = self.rng.choice(
                [
                    ("delivery", ["at_least_once", "until_acknowledged"]),
                    ("after_failure", ["block", "requeue"]),
                ]
            )
            handler.facts[name] = self.rng.choice(values)
        elif handler.facts:
            del handler.facts[self.rng.choice(list(handler.facts))]

    def edit_requirement(self, draft: _Draft) -> None:
        if handler := self._choose_correct_handler(draft):
            requirements = get_satisfied_requirements(handler, draft.services[0].is_legacy)
            name, requirement = self.rng.choice(list(requirements.items()))
            if name not in handler.requirements:
                handler.requirements[name] = requirement
            elif self.rng.random() < 0.1:
                del handler.requirements[name]
            elif self.rng.random() < 0.1:
                handler.bounds = {"retries": 2}

    def edit_bug_introduced(self, draft: _Draft) -> None:
        handler = self._choose_correct_handler(draft)
        if handler and (bugs := get_applicable_bugs(handler)):
            handler.bug = self.rng.choice(bugs)

    def edit_bug_fixed(self, draft: _Draft) -> None:
        self.rng.choice([h for h in draft.services[0].handlers if h.bug]).bug = None

    def edit_ordinary_topic(self, draft: _Draft) -> None:
        """Add a field to a topic, and to each of its publishes."""
        topic = copy.deepcopy(self.rng.choice(self.company.topics[FIRST_ORDINARY_TOPIC_INDEX:]))
        field_name = f"label_{draft.number}"
        topic.fields[field_name] = "string"
        draft.topics = [topic]
        draft.services = [
            copy.deepcopy(service)
            for service in self.company.services
            if any(
                step.get("publish") == topic.name
                for handler in service.handlers
                for step in iter_fragment_steps(handler)
            )
            or any(topic.name in aggregate.event_topics for aggregate in service.wide_aggregates)
            or _list_announcements(service, topic)
        ]
        for step in (s for service in draft.services for s in _list_announcements(service, topic)):
            step["values"][field_name] = "confirmed"
        for aggregate in (each for service in draft.services for each in service.wide_aggregates):
            if topic.name in aggregate.event_topics:
                aggregate.event_topics[topic.name] = topic.fields
        for handler in (handler for service in draft.services for handler in service.handlers):
            for step in iter_fragment_steps(handler):
                if step.get("publish") == topic.name:
                    step["values"][field_name] = handler.detail

    def edit_busiest_topic(self, draft: _Draft) -> None:
        """Add a transport mode to the topic, which its publishers need not know."""
        topic = copy.deepcopy(self.company.topics[0])
        topic.fields["mode"].append(f"charter_{draft.number}")
        draft.topics, draft.services = [topic], []
