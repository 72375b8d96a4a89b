import pytest

from benchmarks.company import generate_company
from benchmarks.company.designs import Service
from benchmarks.company.files import render_saga_files, render_service_files
from benchmarks.company.sagas.assembly import SagaPlan
from benchmarks.company.sagas.bugs import COORDINATOR_BUGS, STAGE_BUGS, list_applicable_saga_bugs
from benchmarks.company.sagas.specifications import NOTIFICATION_TOPIC, Saga, SagaRole, Stage
from benchmarks.company.summary import compute_statistics
from retrycheck.model.loader import ModelLoader
from tests.support.runs import get_obligations, run_model

ANNOUNCEMENT = {
    "publish": NOTIFICATION_TOPIC,
    "outbox": "events",
    "values": {"purpose": "confirmation", "subject_id": "input.order_id"},
}
STAGES = (Stage("space", "ledger", can_refuse=False), Stage("charge", "provider", can_refuse=True))
SAGA = Saga("dispatch", "order_id", STAGES, has_timer=True, announcement=ANNOUNCEMENT)


def check_saga(bug):
    roles = [SagaRole(SAGA, index) for index in (None, 0, 1)]
    if bug:
        next(role for role in roles if bug in list_applicable_saga_bugs(role)).bug = bug
    plan = SagaPlan([SAGA], list(enumerate(roles)))
    services = [Service(name, "sales", "service", 80, False) for name in ("desk", "yard", "bank")]
    plan.assign_roles(services)
    files = render_saga_files(plan)
    for service in services:
        files |= render_service_files(service)
    return get_obligations(run_model(ModelLoader().load(files)))


def test_saga_without_a_bug_is_proven():
    obligations = check_saga(None)
    assert "dispatch/invariants" in obligations
    assert {obligation.verdict for obligation in obligations.values()} == {"proven"}


@pytest.mark.parametrize("bug", [*COORDINATOR_BUGS, *STAGE_BUGS])
def test_bug_violates_the_flow(bug):
    assert check_saga(bug)["dispatch/invariants"].verdict == "disproven"


def test_sagas_replace_other_operations():
    statistics = compute_statistics(generate_company(seed=1, scale=0.25, has_flows=True))
    assert (statistics["operation_count"], statistics["saga_count"]) == (650, 6)
