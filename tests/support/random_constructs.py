"""Random models that use the constructs of the language, in any combination."""

import copy
import random

from tests.support import construct_rewrites
from tests.support.mutated_models import convert_to_list
from tests.support.random_extensions import is_valid_document
from tests.support.random_models import generate_random_model
from tests.support.rewrites import Case

_MAX_CONSTRUCT_COUNT = 3


def make_batches(case):
    subscribers = [operation for operation in case.list_operations() if "subscribe" in operation]
    for operation in subscribers:
        construct_rewrites.get_subscription(operation)["batch"] = True
    return bool(subscribers)


def exclude_duplicate_records(case):
    for topic in case.document.get("topics", {}).values():
        topic["duplicate_records"] = "excluded"
    return construct_rewrites.make_transactional(case)


def add_products(case):
    """Replace each sum that is assigned to a column by a difference of two of its multiples."""
    sums = [
        (step["set"], column)
        for step in case.list_steps()
        for column, value in (step.get("set") or {}).items()
        if isinstance(value, str) and (" + " in value or " - " in value)
    ]
    for assignments, column in sums:
        assignments[column] = f"6 * ({assignments[column]}) - 5 * ({assignments[column]})"
    return bool(sums)


def add_row_loop(case):
    """Run the steps of one operation for each row of a new table."""
    service = next(item for item in case.list_services() if item.get("operations"))
    operation, table = next(iter(service["operations"].values())), case.create_name()
    declaration = {"key": "part", "columns": {"part": ["only"]}, "initial": "present"}
    service["tables"] = (service.get("tables") or {}) | {table: declaration}
    operation["steps"] = {"for_each": {"table": table}, "steps": operation["steps"]}
    return True


def add_signal(case):
    """Make one request a workflow that can be cancelled."""
    for service in case.list_services():
        operations = service.get("operations", {})
        for name, operation in operations.items():
            if "request" in operation:
                signal, request = case.create_name(), operation["request"]
                wait = {"wait": signal, "timeout": "1m", "as": signal}
                cancellation = {"if": signal, "then": {"return": "ok"}}
                steps = [wait, cancellation, *convert_to_list(operation["steps"])]
                operation.update(durable=True, steps=steps)
                key = [f"input.{field}" for field in convert_to_list(request["identity"])]
                sending = {"signal": name, "name": signal, "key": key}
                operations[signal] = {"request": copy.deepcopy(request), "steps": sending}
                return True
    return False


CONSTRUCTS = (
    construct_rewrites.add_message_types,
    construct_rewrites.extract_procedures,
    construct_rewrites.add_surrogate_keys,
    construct_rewrites.add_queries_by_key,
    construct_rewrites.add_updates_by_key,
    construct_rewrites.add_dead_letters,
    construct_rewrites.derive_provider_keys,
    construct_rewrites.derive_row_keys,
    construct_rewrites.make_transactional,
    add_signal,
    exclude_duplicate_records,
    make_batches,
    add_row_loop,
    add_products,
)


def add_random_construct(document, rng, constructs=CONSTRUCTS):
    """Return a valid copy of `document` with one of `constructs`, or else `document` itself."""
    for construct in rng.sample(constructs, len(constructs)):
        case = Case(copy.deepcopy(document), {}, iter(range(rng.randrange(10**6), 10**7)))
        if construct(case) and is_valid_document(case.document):
            return case.document
    return document


def generate_model_with_constructs(seed):
    """Consecutive seeds try each of `CONSTRUCTS` first."""
    rng = random.Random(seed)
    document = generate_random_model(seed, max_operation_count=3, vary_bounds=False)
    document = add_random_construct(document, rng, [CONSTRUCTS[seed % len(CONSTRUCTS)]])
    for _ in range(rng.randrange(_MAX_CONSTRUCT_COUNT)):
        document = add_random_construct(document, rng)
    return document
