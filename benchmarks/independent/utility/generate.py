"""Generate a company model for retrycheck and 300 pull requests against it."""

import argparse
import json
from copy import deepcopy
from pathlib import Path
from random import Random

import yaml
from patterns import NOUNS, Company, Node, Service, add_handler, build_fields, build_insert
from sagas import add_saga

DOMAINS = {
    "billing": "invoice_id",
    "mobile": "line_id",
    "metering": "meter_id",
    "fibre": "circuit_id",
    "grid": "feeder_id",
    "care": "case_id",
    "field": "visit_id",
    "retail": "contract_id",
    "trading": "trade_id",
    "charging": "session_id",
}
ROLES = ["api", "engine", "ledger", "gateway", "planner", "registry"]
EDIT_WEIGHTS = {
    "comment_only": 10,
    "handler_step": 25,
    "wide_handler": 13,
    "saga_step": 7,
    "new_operation": 8,
    "new_subscriber": 8,
    "column": 8,
    "runtime_fact": 7,
    "bug_added": 4,
    "bug_fixed": 4,
    "ordinary_topic": 6,
}


def dump_yaml(document: Node) -> str:
    # The JSON round trip removes shared objects, which PyYAML would write as aliases.
    return yaml.dump(
        json.loads(json.dumps(document)),
        sort_keys=False,
        width=100,
        Dumper=getattr(yaml, "CSafeDumper", yaml.SafeDumper),
        default_flow_style=None,
    )


def render_service(service: Service) -> str:
    body = {"tables": service.tables, "operations": service.operations}
    document = {
        "externals": service.externals,
        "flows": service.flows,
        "services": {service.name: {key: value for key, value in body.items() if value}},
        "runtime": {
            "services": {service.name: {"lock_wait": "bounded", "connection_loss": "excluded"}},
            "operations": {
                f"{service.name}.{name}": facts for name, facts in service.facts.items()
            },
        },
    }
    return dump_yaml({key: value for key, value in document.items() if value})


def build_company(random: Random, scale: float) -> Company:
    company = Company()
    for index in range(max(6, round(68 * scale))):
        domain = random.choice(list(DOMAINS))
        suffix = "snapshots" if index % 8 == 5 else "events"
        name = f"{domain}_{random.choice(NOUNS)}_{index}_{suffix}"
        fields = build_fields("event_id", DOMAINS[domain])
        if suffix == "snapshots":
            fields["version"] = "sequence"
        for noun in random.sample(NOUNS, random.randint(0, 4)):
            fields[f"{noun}_code"] = {"optional": "string"}
        company.topics[name] = {"fields": fields, "identity": "event_id"}
        company.entities[name] = DOMAINS[domain]
        company.weights[name] = [26, 19, 16][index] if index < 3 else 12 / index**0.65
    names = [(domain, noun, role) for domain in DOMAINS for noun in NOUNS for role in ROLES]
    count = max(10, round(420 * scale))
    for index, (domain, noun, role) in enumerate(random.sample(names, count)):
        layer = sum(index >= count * limit for limit in (0.06, 0.2, 0.4, 0.62, 0.82))
        service = Service(
            f"{domain}_{noun}_{role}", DOMAINS[domain], layer, min(20, random.paretovariate(1.2))
        )
        company.services.append(service)
        for _ in range(random.choice([2, 2, 3, 3, 4, 4, 5, 5, 6, 7, 11])):
            add_handler(company, service, random)
    for index in range(max(4, round(50 * scale))):
        add_saga(company, index, random)
    candidates = [(service, name) for service in company.services for name in service.bugs]
    operation_count = sum(len(service.operations) for service in company.services)
    for service, name in random.sample(candidates, max(8, round(0.03 * operation_count))):
        service.set_bug(name, True)
    return company


def collect_bugs(services: list[Service]) -> dict[str, str]:
    return {
        f"{service.name}.{name}/{bug.requirement}": bug.name
        for service in services
        for name, bug in service.bugs.items()
        if bug.is_active
    }


def find_candidates(service: Service, kind: str) -> list[str]:
    """Return the operations of `service` to which an edit of `kind` applies."""
    if kind in ("bug_added", "bug_fixed"):
        return [
            name for name, bug in service.bugs.items() if bug.is_active == (kind == "bug_fixed")
        ]
    kinds = {"wide": "wide_handler", "saga": "saga_step", "redrive": "", "dead_letter": ""}
    return [
        name
        for name, style in service.styles.items()
        if not kind.endswith(("_step", "_handler")) or kinds.get(style, "handler_step") == kind
    ]


def edit_steps(service: Service, name: str, label: str, random: Random) -> None:
    """Add a rule to the guarded work of a transaction, or else an audit write."""
    operation = service.operations[name]
    if "poll" in operation:
        key = "input." + service.tables[operation["poll"]["table"]]["key"]
    elif service.styles[name] == "saga":
        key = "input.order_id"
    else:
        key = "input.request_id" if "request" in operation else "input.event_id"
    table = f"history_{label}"
    service.tables[table] = {"key": "reference"}
    for step in operation["steps"]:
        if "transaction" in step:
            work = step["transaction"][-1].get("then", [])
            if step["transaction"][-1].get("if") == "is_new":
                work.append(
                    {
                        "if": f"input.amount > {random.randint(2, 900)}",
                        "then": [build_insert(table, key)],
                    }
                )
                return
    service.tables[table]["bookkeeping"] = True
    operation["steps"].insert(random.randrange(len(operation["steps"])), build_insert(table, key))


def build_edit(
    company: Company, kind: str, label: str, random: Random
) -> tuple[str, str, Service | None]:
    """Return the relative path, the new content and the edited service of one pull request."""
    if kind.endswith("_topic"):
        topics = list(company.weights)
        ordinary = [name for name in topics[3:] if name not in company.dead_letter_topics]
        name = topics[0] if kind == "busiest_topic" else random.choice(ordinary)
        topic = deepcopy(company.topics[name])
        topic["fields"][f"attribute_{label}"] = {"optional": random.choice(["string", "int"])}
        return f"topics/{name}.yaml", dump_yaml({"topics": {name: topic}}), None
    services = [service for service in company.services if find_candidates(service, kind)]
    service = deepcopy(random.choices(services, [item.activity for item in services])[0])
    name = random.choice(find_candidates(service, kind))
    header = ""
    if kind == "comment_only":
        header = f"# Change {label}: the runbook of {name} has a new escalation policy.\n"
    elif kind in ("bug_added", "bug_fixed"):
        service.set_bug(name, kind == "bug_added")
        service.tables[f"migration_{label}"] = {"key": "version", "bookkeeping": True}
    elif kind in ("new_operation", "new_subscriber"):
        topic = random.choices(list(company.weights), list(company.weights.values()))[0]
        add_handler(company, service, random, label, topic if kind == "new_subscriber" else "")
    elif kind == "column" and service.tables:
        table = service.tables[random.choice(list(service.tables))]
        table.setdefault("columns", {})[f"note_{label}"] = {"optional": "string"}
    elif kind in ("runtime_fact", "column"):
        service.facts[name]["retry_window"] = f"{int(label[2:]) + 24}h"
    else:
        edit_steps(service, name, label, random)
    return f"services/{service.name}.yaml", header + render_service(service), service


def write_file(path: Path, content: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(content, encoding="utf-8")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    random, output_directory = Random(arguments.seed), arguments.output_directory
    company = build_company(random, arguments.scale)
    base = output_directory / "base"
    write_file(base / "providers.yaml", dump_yaml({"externals": company.externals}))
    for name, topic in company.topics.items():
        write_file(base / f"topics/{name}.yaml", dump_yaml({"topics": {name: topic}}))
    for service in company.services:
        write_file(base / f"services/{service.name}.yaml", render_service(service))
    edits = []
    for index in range(300):
        kind = random.choices(list(EDIT_WEIGHTS), list(EDIT_WEIGHTS.values()))[0]
        kind = "busiest_topic" if index >= 296 else kind
        path, content, edited = build_edit(company, kind, f"pr{index}", random)
        directory = f"edits/{index:04d}"
        write_file(output_directory / directory / path, content)
        services = [
            edited if edited and edited.name == service.name else service
            for service in company.services
        ]
        edits.append(
            {
                "directory": directory,
                "kind": kind,
                "services": [edited.name] if edited else [],
                "seeded_bugs": collect_bugs(services),
            }
        )
    workload = {"seeded_bugs": collect_bugs(company.services), "edits": edits}
    write_file(output_directory / "workload.json", json.dumps(workload, indent=1) + "\n")


if __name__ == "__main__":
    main()
