"""Creates the edits that reasons advise. Each `condition` completes "If"."""

from collections.abc import Sequence

from retrycheck.model.declarations import External
from retrycheck.model.steps import Step, get_step_target
from retrycheck.schema.edits import Edit
from retrycheck.schema.goals import StepReference


def mark_step(operation: str, step: Step, condition: str) -> Edit:
    subject = f"{type(step).__name__.lower()} on {get_step_target(step)}"
    text = f"If {condition}, mark the {subject} `bookkeeping`."
    return Edit(text, ("bookkeeping",), "true", True, StepReference(operation, step.index))


def declare_in_table(service: str, table: str, key: str, value: str, condition: str) -> Edit:
    text = f"If {condition}, declare `{key}: {value}` on the table {table}."
    return Edit(text, ("services", service, "tables", table, key), value, True)


def declare_in_operation(operation: str, path: tuple[str, ...], value: str, text: str) -> Edit:
    service, _, name = operation.partition(".")
    return Edit(text, ("services", service, "operations", name, *path), value, True)


def declare_unique_results(name: str, external: External, members: Sequence[str]) -> Edit:
    value = f"[{', '.join(sorted({*external.unique_results, *members}))}]"
    subject = " or ".join(f"`{member}`" for member in dict.fromkeys(members))
    text = f"If no two calls share {subject}, declare `unique_results: {value}` on {name}."
    return Edit(text, ("externals", name, "unique_results"), value, True)


def exclude_early_inputs(operation: str, condition: str) -> Edit:
    text = f"If {condition}, declare `early_inputs: excluded`."
    return Edit(text, ("runtime", "operations", operation, "early_inputs"), "excluded", True)


def exclude_restarts(workflow: str) -> Edit:
    text = (
        "If the engine refuses that, as under the reuse policy `REJECT_DUPLICATE`, and keeps the "
        "history while a repeat can arrive, declare `restarts: excluded`."
    )
    return Edit(text, ("runtime", "operations", workflow, "restarts"), "excluded", True)


def exclude_dependent_answers(external: str) -> Edit:
    text = (
        f"If no work in the model changes what {external} answers to another input, declare "
        "`dependent_answers: excluded` for it."
    )
    return Edit(text, ("runtime", "externals", external, "dependent_answers"), "excluded", True)
