"""Tables, topics and externals have separate namespaces, so one name can mean several targets."""

from collections.abc import Iterable

from retrycheck.model.steps import Call, Publish, Step, Write


def get_qualified_target(step: Write | Publish | Call) -> tuple[str, str]:
    """Return the namespace and the name of the target of `step`. A callee counts as an external."""
    if isinstance(step, Publish):
        return "topic", step.topic
    return ("external", step.target) if isinstance(step, Call) else ("table", step.table)


def collect_namespaces(steps: Iterable[Step]) -> dict[str, set[str]]:
    """Return the namespaces in which `steps` do work on each name."""
    namespaces: dict[str, set[str]] = {}
    for step in steps:
        if isinstance(step, Write | Publish | Call) and not step.bookkeeping:
            namespace, name = get_qualified_target(step)
            namespaces.setdefault(name, set()).add(namespace)
    return namespaces
