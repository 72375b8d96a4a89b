"""The registry of the extensions of random models, and the operation that one of them edits."""

from collections.abc import Callable
from typing import NamedTuple

from retrycheck.slices.features import parse_features
from tests.support.random_handlers import get_message, iter_operations

BLOCK_NAMES = ("steps", "then", "else", "transaction", "on_timeout", "on_busy", "on_error")
STATEMENT_KINDS = ("read", "insert", "update", "delete")


class Extension(NamedTuple):
    """`edit` takes an `EditTarget`. It may change nothing, or make the model invalid."""

    edit: Callable
    probability: float
    features: frozenset[str]


# In the order in which they are applied.
EXTENSIONS = {}


def register_extension(probability, features=""):
    def add_extension(edit):
        EXTENSIONS[edit.__name__] = Extension(edit, probability, parse_features(features))
        return edit

    return add_extension


def list_blocks(block):
    blocks = [block]
    for step in block:
        for name in BLOCK_NAMES:
            if isinstance(step.get(name), list):
                blocks += list_blocks(step[name])
    return blocks


class EditTarget:
    """One operation of `document`, most often the first, which has requirements."""

    def __init__(self, document, rng):
        self.document, self.rng = document, rng
        operations = list(iter_operations(document))
        self.name, self.operation = rng.choice([*operations, operations[0]])
        self.service_name = self.name.split(".")[0]
        self.service = document["services"][self.service_name]
        self.tables = self.service.setdefault("tables", {})
        self.message = get_message(document, self.operation)
        self.blocks = list_blocks(self.operation["steps"])

    def choose(self, *options):
        return self.rng.choice(options)

    def choose_step(self, *kinds):
        """Return a block, and its step of one of `kinds`; without one, an unused pair."""
        steps = [(b, step) for b in self.blocks for step in b if step.keys() & set(kinds)]
        unused = {}
        return self.choose(*steps or [([unused], unused)])

    def choose_external(self):
        _, step = self.choose_step("call")
        return step, self.document.get("externals", {}).get(step.get("call"), {})

    def choose_types(self):
        """Return the fields of the input or the columns of a table."""
        _, step = self.choose_step(*STATEMENT_KINDS)
        return self.choose(self.message["fields"], self.get_table(step).get("columns", {}))

    def get_table(self, step):
        return self.tables.get(get_table_name(step), {})

    def insert_step(self, step):
        block = self.choose(*self.blocks, self.blocks[0])
        block.insert(self.rng.randint(0, len(block)), step)

    def get_facts(self, section, name):
        return self.document.setdefault("runtime", {}).setdefault(section, {}).setdefault(name, {})


def get_table_name(step):
    return next((step[kind] for kind in STATEMENT_KINDS if kind in step), None)


def get_position(block, step):
    return next(index for index, other in enumerate(block) if other is step)
