"""Six shapes whose analysis once grew faster than their size. Not all of them are correct."""

import math

from benchmarks.company.costly.onboarding import Document

FAN_OUT = 60
RING_TOPIC_COUNT = 8
VALVE_COUNT, PEER_COUNT = 8, 24
ASSAY_COUNT = 8


def build_two_fan_outs(size: int) -> Document:
    """`size` subscribers publish to a topic whose `size` subscribers call one provider."""
    schema = {"fields": {"sighting_id": "string"}, "identity": "sighting_id"}
    key = "input.sighting_id"
    table = {"key": "sighting_id", "initial": "absent", "bookkeeping": True}
    logs = [f"log_{index}" for index in range(4)]

    def build_service(trigger: Document, last_step: Document) -> Document:
        steps = [{"insert": log, "key": key, "on_conflict": "ignore"} for log in logs]
        operation = trigger | {"steps": [*steps, last_step]}
        return {"tables": dict.fromkeys(logs, table), "operations": {"handle": operation}}

    report = {"publish": "sightings", "values": {"sighting_id": key}}
    alert = {"publish": "alerts", "values": {"sighting_id": "fresh()"}, "bookkeeping": True}
    services = {"camera": build_service({"request": schema}, report)}
    for index in range(size):
        page = {"call": "radio", "key": [f"RANGER_{index}", key]}
        services[f"classifier_{index}"] = build_service({"subscribe": "sightings"}, alert)
        services[f"ranger_{index}"] = build_service({"subscribe": "alerts"}, page)
    topics = dict.fromkeys(("sightings", "alerts"), schema)
    return {
        "topics": topics,
        "externals": {"radio": {"idempotency": "by_key"}},
        "services": services,
    }


def build_mutual_blockers(size: int) -> Document:
    """Each of `size` services publishes to one topic, and counts its duplicates."""
    schema = {"fields": {"vote_id": "string", "song_id": "string"}, "identity": "vote_id"}
    publish = {"publish": "votes", "values": {name: f"input.{name}" for name in schema["fields"]}}
    increment = {"update": "charts", "key": "input.song_id", "set": {"votes": "row.votes + 1"}}
    service = {
        "tables": {"charts": {"key": "song_id", "columns": {"votes": "int"}, "initial": "present"}},
        "operations": {
            "cast": {"request": schema, "steps": [publish]},
            "tally": {"subscribe": "votes", "steps": [increment]},
        },
    }
    return {"topics": {"votes": schema}, "services": {f"studio_{i}": service for i in range(size)}}


def build_topic_ring(size: int) -> Document:
    """`size` forwarders, each with a literal of its own, connect the topics to a cycle."""
    schema = {"fields": {"bulletin_id": "string", "origin": "string"}, "identity": "bulletin_id"}
    topics = [f"region_{index}" for index in range(RING_TOPIC_COUNT)]
    services = {}
    for index in range(size):
        values = {"bulletin_id": "fresh()", "origin": f"MAST_{index}"}
        publish = {"publish": topics[(index + 1) % len(topics)], "values": values}
        operation = {"subscribe": topics[index % len(topics)], "steps": [publish]}
        services[f"mast_{index}"] = {"operations": {"forward": operation}}
    return {"topics": dict.fromkeys(topics, schema), "services": services}


def build_published_column(size: int) -> Document:
    """`size` operations publish a stored value to a topic with three times as many subscribers."""
    fields = {"notice_id": "string", "book_id": "string", "copies": "int"}
    schema = {"fields": fields, "identity": "notice_id"}
    shelves = {"key": "book_id", "columns": {"copies": "int"}, "initial": "present"}
    values = {"notice_id": "fresh()", "book_id": "input.book_id", "copies": "shelf.copies"}
    steps = [
        {"read": "shelves", "key": "input.book_id", "as": "shelf"},
        {"publish": "holdings", "values": values},
    ]
    announce = {"request": schema, "steps": steps}
    branch = {"tables": {"shelves": shelves}, "operations": {"announce": announce}}
    logs = [f"notices_{number}" for number in range(3)]
    inserts = [{"insert": log, "key": "input.notice_id", "on_conflict": "ignore"} for log in logs]
    catalog = {
        "tables": {log: {"key": "notice_id", "initial": "absent"} for log in logs},
        "operations": {"record": {"subscribe": "holdings", "steps": inserts}},
    }
    services = {f"library_{index}": branch for index in range(size)}
    services |= {f"card_index_{index}": catalog for index in range(3 * size)}
    return {"topics": {"holdings": schema}, "services": services}


def build_guard_resets() -> Document:
    """Half of a handler's peers start the reset of each of its guards, and the others end it."""
    valves = [f"valve_{index}" for index in range(VALVE_COUNT)]
    request = {"fields": {"command_id": "string", "bed_id": "string"}, "identity": "command_id"}

    def build_update(condition: str, assignments: Document) -> Document:
        return {"update": "beds", "key": "input.bed_id", "where": condition, "set": assignments}

    increment = {"liters": "row.liters + 1"}
    openings = [build_update(f"row.{v} == shut", {v: "open"} | increment) for v in valves]
    operations = {"irrigate": {"request": request, "steps": [{"transaction": openings}]}}
    for index in range(PEER_COUNT):
        old, new = [("open", "draining"), ("draining", "shut")][index % 2]
        steps = [build_update(f"row.is_manual and row.{v} == {old}", {v: new}) for v in valves]
        operations[f"override_{index}"] = {"request": request, "steps": steps}
    columns: Document = {valve: ["shut", "open", "draining"] for valve in valves}
    columns |= {"liters": "int", "is_manual": "bool"}
    tables = {"beds": {"key": "bed_id", "initial": "present", "columns": columns}}
    return {"services": {"greenhouse": {"tables": tables, "operations": operations}}}


def build_many_outcomes() -> Document:
    """A handler calls providers with five outcomes each, and loses an update after a crash."""
    assays = [f"assay_{index}" for index in range(ASSAY_COUNT)]
    steps: list[Document] = []
    for assay in assays:
        steps += [
            {"if": f"input.excludes_{assay}", "then": [{"return": f"no_{assay}"}]},
            {"call": assay, "key": "input.sample_id", "as": f"{assay}_result"},
            {"if": f"{assay}_result.outcome == refused", "then": [{"return": "refused"}]},
        ]
    increment = {"update": "racks", "key": "input.rack_id", "set": {"tested": "row.tested + 1"}}
    steps += [
        {"insert": "seen", "key": "input.sample_id", "on_conflict": "ignore", "as": "is_first"},
        {"if": "is_first", "then": [increment]},
    ]
    fields = {"sample_id": "string", "rack_id": "string"}
    fields |= {f"excludes_{assay}": "bool" for assay in assays}
    tables = {
        "seen": {"key": "sample_id", "initial": "absent", "bookkeeping": True},
        "racks": {"key": "rack_id", "columns": {"tested": "int"}, "initial": "present"},
    }
    outcomes = ["ok", "refused", "trace", "elevated", "retest"]
    external = {"idempotency": "by_key", "once_per": "step", "outcomes": outcomes}
    operations = {"screen": {"subscribe": "samples", "steps": steps}}
    facts = {"delivery": "at_least_once", "pool": "benches", "routing": "round_robin"}
    return {
        "topics": {"samples": {"fields": fields, "identity": "sample_id"}},
        "externals": dict.fromkeys(assays, external),
        "services": {"laboratory": {"tables": tables, "operations": operations}},
        "runtime": {
            "operations": {"laboratory.screen": facts | {"after_failure": "requeue"}},
            "pools": {"benches": {"concurrency": 4, "handoff": "overlapping"}},
            "topics": {"samples": {"ordering": "none"}},
        },
    }


def build_busy_topic_documents(scale: float) -> dict[str, Document]:
    """Return one document for each service, and one for the other declarations of each shape."""
    size = math.ceil(FAN_OUT * scale)
    shapes = {
        "sightings": build_two_fan_outs(size),
        "votes": build_mutual_blockers(size),
        "regions": build_topic_ring(max(RING_TOPIC_COUNT, size * 2 // 3)),
        "holdings": build_published_column(math.ceil(size / 2)),
        "valves": build_guard_resets(),
        "samples": build_many_outcomes(),
    }
    documents = {}
    for shape_name, shape in shapes.items():
        documents |= {name: {"services": {name: s}} for name, s in shape.pop("services").items()}
        if shape:
            documents[shape_name] = shape
    return documents
