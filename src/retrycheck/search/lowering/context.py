"""The tables of one slice while they are being built."""

from retrycheck.model import steps as syntax
from retrycheck.model.declarations import Operation
from retrycheck.schema.goals import StepReference
from retrycheck.search.kernel.points import Node, Point
from retrycheck.search.kernel.tables import NONE, Call, Outcome, RaceStep, Step, Violation
from retrycheck.search.lowering.builders import ListBuilder, Numbering, TableBuilder, ValueCodec
from retrycheck.search.lowering.dead_values import Relevance, find_relevance
from retrycheck.search.lowering.entries import Entries
from retrycheck.search.lowering.final_misses import FinalMisses
from retrycheck.search.lowering.other_rows import describe_other_rows
from retrycheck.search.lowering.private_calls import find_private_targets
from retrycheck.search.lowering.relaxation import find_permanent_tables, find_plain_leases
from retrycheck.semantics.bounds.call_results import list_consumers, list_result_members
from retrycheck.semantics.execution.flatten import build_programs
from retrycheck.semantics.properties.checks import build_checks
from retrycheck.semantics.properties.findings import Executable, build_masks
from retrycheck.semantics.properties.labels import Label
from retrycheck.semantics.properties.needed_marks import collect_confirmed_marks
from retrycheck.slices.slices import Slice

_OPTIONAL_POINT_MEMBERS = (
    "other_point",
    "expression",
    "target",
    "scope_tables",
    "entry",
    "handler_point",
)


class LoweringContext:
    """`step_references` has an item for each row of `steps`, and `call_steps` for each of `calls`.

    `names` numbers all other names. `result_members` holds, for each operation, the steps and
    members of the results that follow the fields of its inputs in `Scenario.values`.
    """

    def __init__(self, slice_: Slice, drops_dead_values: bool) -> None:
        self.slice = slice_
        self.checks = build_checks(slice_)
        self.masks = build_masks(slice_)
        self.relevance = find_relevance(slice_, self.checks) if drops_dead_values else Relevance()
        self.operations = (slice_.operation, *slice_.peers)
        self.polled_tables = {
            operation.poll.table for operation in self.operations if operation.poll
        }
        self.other_rows = {
            name: describe_other_rows(slice_, name) for name in sorted(self.checks.prefix_tables)
        }
        self.programs = build_programs(slice_)
        self.consumers, members = list_consumers(slice_), list_result_members(slice_)
        self.result_members = {
            name: [
                (StepReference(caller, step_index), member)
                for caller in [name] * (name not in self.consumers) + self.consumers
                for step_index, member in members[caller]
            ]
            for name in members
        }
        self.table_indexes = {name: index for index, name in enumerate(slice_.tables)}
        self.codec = ValueCodec()
        self.names = Numbering()
        self.entries = Entries()
        self.lists = ListBuilder()
        self.nodes = TableBuilder(Node)
        self.points = TableBuilder(Point, **dict.fromkeys(_OPTIONAL_POINT_MEMBERS, NONE))
        self.steps = TableBuilder(Step, executed_entry=NONE, cancelled_entry=NONE)
        self.race_steps = TableBuilder(RaceStep)
        self.calls = TableBuilder(Call)
        self.outcomes = TableBuilder(Outcome)
        self.call_steps: list[syntax.Call] = []
        self.fallbacks: list[int] = []
        self.step_references = [
            StepReference(operation.name, step.index)
            for operation in self.operations
            for step in self.list_steps(operation)
        ]
        self.step_rows = {reference: row for row, reference in enumerate(self.step_references)}
        steps = [step for program in self.programs.values() for step in program.steps]
        self.replaceable_tables = {t for p in self.programs.values() for t in p.replaceable_tables}
        self.has_appends = any(
            isinstance(step, syntax.Insert) and not slice_.tables[step.table].unique
            for step in steps
        )
        self.written_tables = {step.table for step in steps if isinstance(step, syntax.Write)}
        self.written_tables.update(self.checks.expiring_tables)
        self.permanent_tables = find_permanent_tables(slice_, steps)
        self.observable_locks = {
            step.name
            for step in steps
            if isinstance(step, syntax.Lock)
            and (step.lifetime != "session" or step.on_busy is not None)
        }
        self.counted_topics = {s.topic for s in steps if isinstance(s, syntax.Publish) and s.counts}
        self.plain_leases = find_plain_leases(steps)
        self.final_misses = FinalMisses(slice_, self.checks)
        self.needed_marks = collect_confirmed_marks(slice_)
        self.private_targets = find_private_targets(slice_, self.checks)

    def list_steps(self, operation: Operation) -> list[syntax.Step]:
        """Under race freedom, the steps of a poller follow those of its selection."""
        races = self.checks.races.get(operation.name)
        steps = races.steps if races else self.programs[operation.name].steps
        return sorted(steps, key=lambda step: step.index)

    def lower_closed_violations(self, subject: str | Label | Executable) -> int:
        """Return the mask of the kinds of `Violation` that are closed for `subject`."""
        masks = self.masks
        if isinstance(subject, str):
            closed = [kind for kind, targets in masks.closed_targets.items() if subject in targets]
        elif not self.slice.goal.closed_findings:
            closed = []
        elif isinstance(subject, Label):
            closed = [kind for kind in masks.closed_targets if masks.is_label_closed(kind, subject)]
        else:
            closed = [kind for kind in masks.closed_targets if masks.is_step_closed(kind, subject)]
        names = {kind.replace("-", "_").upper() for kind in closed}
        return sum(1 << kind for kind in Violation if kind.name in names)
