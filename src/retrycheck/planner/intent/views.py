"""What the decision of one obligation reads of a run."""

from collections.abc import Callable, Hashable, Mapping

from retrycheck.analysis.footprints import Channel
from retrycheck.model.declarations import Operation
from retrycheck.planner.intent.null_values import NullLocation, analyze_nulls
from retrycheck.planner.intent.steps import ExternalCall, ServiceSteps
from retrycheck.planner.planner import RunPlan, ServicePlan
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.intent import IntentStep
from retrycheck.schema.requirements import get_service_name

# `("service", name)`, `("senders", channel)`, `("calls", external)` or `("counts", flow)`.
Subject = tuple[str, Hashable]
# Each operation with the plans behind each subject that its rewrite has read.
RewriteMemo = dict[Hashable, tuple[Operation, dict[Subject, tuple[ServicePlan, ...]]]]


def list_subjects(name: str, steps: ServiceSteps) -> list[Subject]:
    """Return each subject whose value the service `name` takes part in."""
    return [
        ("service", name),
        *(("senders", channel) for channel in steps.sends),
        *(("calls", external) for external in steps.calls),
        *(("counts", flow) for flow in steps.counted),
    ]


class RunView:
    """Records each look-up in `reads`. `members` has the services that take part in a subject."""

    def __init__(
        self,
        plan: RunPlan,
        steps: Mapping[str, ServiceSteps],
        members: Mapping[Subject, set[str]],
        rewrites: RewriteMemo,
    ) -> None:
        self._plan = plan
        self._steps = steps
        self._members = members
        self._rewrites = rewrites
        self._subject_plans: dict[Subject, tuple[ServicePlan, ...]] = {}
        self.reads: set[Subject] = set()

    def find_rewrite(self, key: Hashable, rewrite: Callable[[], Operation]) -> Operation:
        """Memoize `rewrite` across goals and runs. `key` and this view must decide it."""
        entry = self._rewrites.get(key)
        if entry is None or any(self._list_plans(s) != plans for s, plans in entry[1].items()):
            outer_reads, self.reads = self.reads, set()
            try:
                entry = rewrite(), {subject: self._list_plans(subject) for subject in self.reads}
            finally:
                self.reads = outer_reads
            self._rewrites[key] = entry
        self.reads.update(entry[1])
        return entry[0]

    def _list_plans(self, subject: Subject) -> tuple[ServicePlan, ...]:
        if (plans := self._subject_plans.get(subject)) is None:
            names = sorted(self._members.get(subject, ()))
            plans = self._subject_plans[subject] = tuple(self._plan.services[n] for n in names)
        return plans

    def get_plan(self, name: str) -> ServicePlan:
        """`name` is a service or one of its operations."""
        service = get_service_name(name)
        self.reads.add(("service", service))
        return self._plan.services[service]

    def get_profile(self, name: str) -> ServiceProfile:
        return self.get_plan(name).profile

    def spread_nulls(self, name: str, locations: set[NullLocation]) -> set[int]:
        """Add where the operation can put `null` to `locations`, and return its failing steps."""
        profile, results = self.get_profile(name), self._steps[get_service_name(name)].null_results
        if name not in results or not results[name].is_valid_for(locations):
            results[name] = analyze_nulls(profile, name, locations)
        locations.update(results[name].outputs)
        return results[name].failing_steps

    def list_senders(self, channel: Channel) -> list[str]:
        services = self.list_sending_services(channel)
        return [name for service in services for name in self.get_profile(service).senders[channel]]

    def list_sending_services(self, channel: Channel) -> list[str]:
        return self._list_members(("senders", channel))

    def list_calls(self, external: str) -> list[ExternalCall]:
        services = self._list_members(("calls", external))
        return [call for name in services for call in self._steps[name].calls[external]]

    def list_counted_steps(self, flow: str) -> list[IntentStep]:
        services = self._list_members(("counts", flow))
        return [step for name in services for step in self._steps[name].counted[flow]]

    def _list_members(self, subject: Subject) -> list[str]:
        self.reads.add(subject)
        return sorted(self._members.get(subject, ()))
