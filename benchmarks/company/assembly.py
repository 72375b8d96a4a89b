"""Assembles a whole company from topics, services and seeded bugs."""

import dataclasses
import itertools
import math
import random
from collections import Counter
from dataclasses import dataclass
from typing import Any

from benchmarks.company.bugs import BUGS, get_applicable_bugs, is_bug_harmless
from benchmarks.company.designs import (
    CompanyOptions,
    PatternAggregate,
    Service,
    Topic,
    iter_fragment_steps,
    iter_steps,
)
from benchmarks.company.files import (
    render_saga_files,
    render_service_files,
    render_shared_files,
    render_topic_files,
)
from benchmarks.company.forwarding import iter_forwards
from benchmarks.company.fragments import (
    MAX_CALL_DEPTH,
    Callee,
    Catalog,
    choose_topic,
)
from benchmarks.company.handlers import render_steps
from benchmarks.company.patterns import PATTERNS, get_pattern_bugs
from benchmarks.company.sagas.assembly import design_sagas
from benchmarks.company.sagas.bugs import get_saga_bugs
from benchmarks.company.services import ServiceDesigner
from benchmarks.company.tangled import KEY_PREFIX_SHARE, seed_blocking_bugs
from benchmarks.company.vocabulary import (
    BUSINESS_AREAS,
    ENTITIES,
    REGIONS,
    SERVICE_ROLES,
    TOPIC_SUFFIXES,
    TRANSPORT_MODES,
)
from benchmarks.company.wide.assembly import (
    WideDesigner,
    add_wide_aggregate,
    convert_topics,
    get_wide_bugs,
    seed_wide_bug,
)

SERVICE_COUNT = 420
OPERATION_COUNT = 2600
MAX_SCALE = len(REGIONS)
MAX_OPERATIONS_PER_SERVICE = 24
ZIPF_EXPONENT = 1.26
# The most popular topics are managed by a platform team: they are keyed, versioned and documented.
MANAGED_TOPIC_COUNT = 3
# The share of topics, from the most popular, whose publishers must use an outbox.
OUTBOX_ONLY_SHARE = 0.25
BUG_PROBABILITY = 0.04
WIDE_BUG_PROBABILITY = 0.12
# The share of services that have an aggregate from `PATTERNS`.
PATTERN_SHARE = 0.1
# Each wide handler brings about three peers, so a higher share leaves too few other operations.
MAX_WIDE_SHARE = 0.2
# The share of topics, from the least popular, that wide handlers alone use.
WIDE_TOPIC_SHARE = 0.2


@dataclass
class Company:
    """`topics` is sorted by popularity, and lacks the `wide_topics`, which only wide handlers use.

    `seeded_bugs` maps obligation ids to the names of their bugs.
    """

    topics: list[Topic]
    wide_topics: list[Topic]
    services: list[Service]
    catalog: Catalog
    files: dict[str, bytes]
    seeded_bugs: dict[str, str]


def generate_company(seed: int, scale: float = 1, **options: Any) -> Company:
    """Return the company of `seed`, with `scale` times 420 services and 2,600 operations.

    It has 90 topics for each unit of `scale`, rounded up. `options` are those of `CompanyOptions`.
    """
    if not 0 < scale <= MAX_SCALE:
        raise ValueError(f"scale must be above 0 and at most {MAX_SCALE}, not {scale}")
    rng = random.Random(seed)
    regions = ["", *(f"_{region}" for region in REGIONS[1:])][: -int(-scale // 1)]
    catalog = Catalog(CompanyOptions(**options))
    is_legacy = catalog.options.is_legacy
    if is_legacy and (catalog.options.is_tangled or catalog.options.has_flows):
        raise ValueError("is_legacy excludes is_tangled and has_flows")
    wide_share = 0 if is_legacy else catalog.options.wide_share
    if not 0 <= wide_share <= MAX_WIDE_SHARE:
        raise ValueError(f"wide_share must be from 0 to {MAX_WIDE_SHARE}, not {wide_share}")
    topics = _generate_topics(regions, catalog.options, rng)
    total_count = max(1, round(OPERATION_COUNT * scale))
    wide_topics, wide_aggregates = [], []
    if wide_share:
        index = round(len(topics) * (1 - WIDE_TOPIC_SHARE))
        topics, converted_topics = topics[:index], convert_topics(topics[index:], None, rng)
        wide_topics = converted_topics.list_topics()
        wide_designer = WideDesigner(topics, converted_topics, rng)
        wide_aggregates = wide_designer.design_aggregates(math.ceil(total_count * wide_share))
    for topic in topics:
        for key in (topic.entity.key, topic.entity.parent_key):
            if key in topic.fields:
                catalog.topics.setdefault(key, []).append(topic)
    service_count = max(1, round(SERVICE_COUNT * scale))
    names = rng.sample(
        list(itertools.product(BUSINESS_AREAS, SERVICE_ROLES, regions)), service_count
    )
    narrow_count = total_count - sum(aggregate.operation_count for aggregate in wide_aggregates)
    pattern_count = 0 if is_legacy else int(service_count * PATTERN_SHARE)
    patterns = list(itertools.islice(itertools.cycle(PATTERNS), pattern_count))
    narrow_count -= sum(PATTERNS[pattern].operation_count for pattern in patterns)
    service_names = [f"{area}_{role}{region}" for area, role, region in names]
    saga_plan = design_sagas(service_names, topics, rng) if catalog.options.has_flows else None
    if saga_plan:
        narrow_count -= saga_plan.count_operations()
    sizes = _distribute_operations(narrow_count, service_count, rng)
    services = []
    for name, (area, _, _), operation_count in zip(service_names, names, sizes, strict=True):
        service = _create_service(name, area, catalog.options, rng)
        designer = ServiceDesigner(catalog, service, rng)
        if not is_legacy:
            designer.design_service_facts()
        _add_operations(designer, topics, operation_count)
        _register_callees(service, catalog)
        catalog.forwards += iter_forwards(service, service.handlers)
        services.append(service)
    for aggregate in wide_aggregates:
        add_wide_aggregate(rng.choice(services), aggregate)
        if rng.random() < WIDE_BUG_PROBABILITY:
            seed_wide_bug(aggregate, rng)
    for service, pattern in zip(services, patterns, strict=False):
        _add_pattern(service, pattern, rng)
    files, seeded_bugs = render_shared_files(is_legacy), {}
    if saga_plan:
        saga_plan.assign_roles(services)
        files.update(render_saga_files(saga_plan))
    if not is_legacy:
        _declare_publish_orders(topics, services)
    for topic in topics + wide_topics:
        files.update(render_topic_files(topic))
    for handler in (handler for service in services for handler in service.handlers):
        if rng.random() < BUG_PROBABILITY and (bugs := get_applicable_bugs(handler)):
            handler.bug = rng.choice(bugs)
    if catalog.options.is_tangled:
        seed_blocking_bugs(topics[:MANAGED_TOPIC_COUNT], services, rng)
    for service in services:
        if not catalog.options.has_bugs:
            _remove_bugs(service)
        files.update(render_service_files(service))
        seeded_bugs.update(get_seeded_bugs(service))
    return Company(topics, wide_topics, services, catalog, files, seeded_bugs)


def remove_handlers(company: Company, names: set[str]) -> bool:
    """Remove the handlers `names` and their callers. Return whether `company` had any."""
    handlers = {f"{s.name}.{h.name}": (s, h) for s in company.services for h in s.handlers}
    removed = names & handlers.keys()
    while callers := {
        name
        for name, (_, handler) in handlers.items()
        if name not in removed
        and any(s.get("call") in removed for s in iter_fragment_steps(handler))
    }:
        removed |= callers
    for service, handler in map(handlers.__getitem__, removed):
        service.handlers = [other for other in service.handlers if other is not handler]
        company.files.update(render_service_files(service))
    for topic in company.topics:
        topic.publish_order = None
    _declare_publish_orders(company.topics, company.services)
    for topic in company.topics:
        company.files.update(render_topic_files(topic))
    company.services[:] = [service for service in company.services if service.handlers]
    for callees in company.catalog.callees.values():
        callees[:] = [callee for callee in callees if callee.name not in removed]
    return bool(removed)


def _remove_bugs(service: Service) -> None:
    for item in (*service.handlers, *service.wide_aggregates, *service.saga_roles):
        item.bug = None
    service.patterns = [dataclasses.replace(item, has_bug=False) for item in service.patterns]


def get_seeded_bugs(service: Service) -> dict[str, str]:
    return (
        get_wide_bugs(service)
        | get_pattern_bugs(service)
        | get_saga_bugs(service)
        | {
            f"{service.name}.{handler.name}/{BUGS[handler.bug].property_name}": handler.bug
            for handler in service.handlers
            if handler.bug and not is_bug_harmless(handler)
        }
    )


def _generate_topics(
    regions: list[str], options: CompanyOptions, rng: random.Random
) -> list[Topic]:
    subjects = list(itertools.product(regions, TOPIC_SUFFIXES, ENTITIES))
    subjects[1:] = rng.sample(subjects[1:], len(subjects) - 1)
    topics = []
    for rank, (region, suffix, entity) in enumerate(subjects, start=1):
        is_managed = rank <= MANAGED_TOPIC_COUNT
        fields: dict[str, Any] = {"event_id": "string", entity.key: "string"}
        optional_fields = [
            (entity.parent_key, "string", 0.4),
            (entity.detail, "string", 1),
            (entity.quantity, "int", 0.6),
            ("version", "sequence", 1 if is_managed else 0.3),
            ("mode", TRANSPORT_MODES[: rng.choice([2, 2, 3])], 0.25),
        ]
        if rank == 1:
            fields |= {entity.detail: "string", entity.quantity: "int", "version": "sequence"}
            fields["mode"] = TRANSPORT_MODES[:2]
        else:
            fields |= {
                name: kind for name, kind, chance in optional_fields if rng.random() < chance
            }
        keyed = {"key": entity.key}
        ordering = (
            keyed if is_managed else rng.choices([keyed, "total", "none", None], [12, 1, 5, 2])[0]
        )
        if options.has_all_facts:
            ordering = ordering or "none"
        name, weight = f"{entity.name}_{suffix}{region}", rank**-ZIPF_EXPONENT
        accepts_direct_publish = rank > OUTBOX_ONLY_SHARE * len(subjects)
        topics.append(
            Topic(
                name,
                entity,
                fields,
                weight,
                ordering,
                accepts_direct_publish,
                is_legacy=options.is_legacy,
            )
        )
    return topics


def _distribute_operations(total: int, service_count: int, rng: random.Random) -> list[int]:
    """Return log-normally distributed service sizes whose sum is `total`."""
    sizes = [1] * service_count
    cumulative_weights = list(itertools.accumulate(rng.lognormvariate(0, 0.5) for _ in sizes))
    remaining_count = total - service_count
    while remaining_count > 0:
        (index,) = rng.choices(range(service_count), cum_weights=cumulative_weights)
        if sizes[index] < MAX_OPERATIONS_PER_SERVICE:
            sizes[index] += 1
            remaining_count -= 1
    return sizes


def _create_service(name: str, team: str, options: CompanyOptions, rng: random.Random) -> Service:
    service = Service(
        name=name,
        team=team,
        inbox_scope=rng.choice(["service", "aggregate", "aggregate", "operation", "operation"]),
        flow_width=rng.choice([0, 80, 110, 110, 140]),
        is_legacy=options.is_legacy,
        outbox_ordering=rng.choices(["preserved", "none", None], [7, 1, 2])[0],
        has_runtime_file=rng.random() < 0.96,
        has_key_prefix=not options.is_legacy,
    )
    if options.is_tangled:
        service.has_key_prefix = rng.random() < KEY_PREFIX_SHARE
    if options.has_all_facts:
        service.outbox_ordering = service.outbox_ordering or "none"
        service.has_runtime_file = True
    return service


def _add_operations(designer: ServiceDesigner, topics: list[Topic], operation_count: int) -> None:
    while remaining_count := operation_count - len(designer.service.handlers):
        entities = {handler.aggregate.entity.name for handler in designer.service.handlers}
        topic = choose_topic([t for t in topics if t.entity.name not in entities], designer.rng)
        designer.add_aggregate(topic, min(remaining_count, designer.rng.randint(2, 5)))


def _add_pattern(service: Service, pattern: str, rng: random.Random) -> None:
    entity, has_bug = rng.choice(ENTITIES), rng.random() < 2 * BUG_PROBABILITY
    name = f"{PATTERNS[pattern].verb}_{entity.name}"
    service.patterns.append(PatternAggregate(name, pattern, entity.key, has_bug))
    if PATTERNS[pattern].has_calls_in_lock:
        service.exclude_connection_loss()


def _declare_publish_orders(topics: list[Topic], services: list[Service]) -> None:
    """Several services do not coordinate their publishes. For one, its outbox's fact decides."""
    publisher_counts = Counter(
        topic_name
        for service in services
        for topic_name in {
            step.get("publish")
            for handler in service.handlers
            for step in iter_fragment_steps(handler)
        }
        | {role.saga.announcement["publish"] for role in service.list_coordinator_roles()}
    )
    for topic in topics:
        if publisher_counts[topic.name] > 1:
            topic.publish_order = "none"


def _register_callees(service: Service, catalog: Catalog) -> None:
    """Offer the requests of `service` that are safe to retry to the services that follow."""
    for handler in service.handlers:
        if (
            handler.is_replayable
            and handler.action != "notify"
            and handler.call_depth < MAX_CALL_DEPTH
        ):
            statuses = {s["return"] for s in iter_steps(render_steps(handler)) if "return" in s}
            callee = Callee(f"{service.name}.{handler.name}", handler, tuple(sorted(statuses)))
            catalog.callees.setdefault(handler.aggregate.entity.key, []).append(callee)
