"""The monitor of the `final_state` of a flow. `execution/counts.py` judges its other conditions."""

from collections.abc import Sequence

from retrycheck.semantics.execution.counts import find_failed_condition
from retrycheck.semantics.execution.notes import MonitorViolation
from retrycheck.semantics.execution.runtime import InputRuntime
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import State
from retrycheck.semantics.properties.completion import is_finished
from retrycheck.semantics.properties.findings import FindingMasks
from retrycheck.semantics.properties.monitors import Monitor


class CounterMonitor(Monitor):
    """A root that is stuck can wait for one that its list lacks, so that is a finding of may.

    A durable callee may wait for ever, if the conditions hold without its later steps.
    """

    def __init__(
        self,
        context: ScenarioContext,
        masks: FindingMasks,
        runtime: Sequence[InputRuntime],
        is_may: bool,
    ) -> None:
        super().__init__(context, masks)
        self._runtime = runtime
        self._is_may = is_may

    def check_state(self, state: State) -> MonitorViolation | None:
        context, composition = self.context, self.context.slice.composition
        assert composition is not None
        if not is_finished(context, self._runtime, state, self._is_may):
            return None
        table = composition.table
        rows = sorted((row_id for row_id, _ in state.rows if row_id.table == table), key=repr)
        assumed = composition.assumed_final_state
        if any(find_failed_condition(context, state, row_id, assumed) for row_id in rows):
            return None
        for row_id in rows:
            conditions = context.slice.tables[table].final_state
            if condition := find_failed_condition(context, state, row_id, conditions):
                return MonitorViolation("unfinished-row", table, row_id=row_id, condition=condition)
        if composition.admits_stuck_inputs:
            return None
        for index, delivery in reversed(list(enumerate(state.deliveries))):
            is_stuck = not (delivery.is_settled or context.lineage.is_called(index))
            if is_stuck and (self._is_may or index >= context.lineage.root_count):
                return MonitorViolation("never-completes", table, index)
        return None
