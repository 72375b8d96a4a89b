"""A copy adds nothing to another component's declaration, and a policy's `owners` covers files."""

import pytest

from retrycheck.schema.policy import Owners
from retrycheck.service.planner.ownership import list_foreign_edits
from tests.service.test_ownership import is_refused, parse_parts
from tests.service.test_policies import MODELS, POLICY, Company, Service

EXTERNAL = "externals: {psp: {idempotency: by_key%s}}"
TOPIC = "topics: {orders: {fields: {id: %s}, identity: id%s}}"
ADDITIONS = {
    "step": (EXTERNAL % "", EXTERNAL % ", once_per: step"),
    "named": (EXTERNAL % "", EXTERNAL % ", once_per: order_id"),
    "unique_results": (EXTERNAL % "", EXTERNAL % ", unique_results: customer"),
    "namespace": (TOPIC % ("string", ""), TOPIC % ("{namespace: orders}", "")),
    "open": (TOPIC % ("string", ""), TOPIC % ("string", ", open: false")),
}
LIBRARY = "procedures: {notify: {parameters: {id: value}, steps: {call: mailer, key: id}}}\n"


@pytest.mark.parametrize(("plain", "extended"), ADDITIONS.values(), ids=ADDITIONS)
def test_new_copy_repeats_or_omits_a_member_but_adds_none(plain, extended):
    assert is_refused([], [extended], [plain])
    assert not is_refused([], [plain], [extended])
    assert not is_refused([], [extended], [extended])
    assert not is_refused([extended], [extended], [plain])
    assert not is_refused([plain], [extended], [extended])


@pytest.mark.parametrize(("plain", "extended"), ADDITIONS.values(), ids=ADDITIONS)
def test_two_new_copies_do_not_vouch_for_each_other(plain, extended):
    head = parse_parts("owner", [plain])
    parts = [*head, *parse_parts("own", [extended]), *parse_parts("other", [extended])]
    assert list_foreign_edits("own/", parts, [], None, head)


@pytest.mark.parametrize("name", ADDITIONS)
def test_copy_in_the_head_may_add_only_a_demand(name):
    plain, extended = ADDITIONS[name]
    assert is_refused([plain], [extended], [plain]) == (name != "named")


@pytest.mark.parametrize(("plain", "extended"), ADDITIONS.values(), ids=ADDITIONS)
def test_owner_by_the_policy_adds_members_to_an_earlier_declaration(plain, extended):
    parts = parse_parts("own", [extended]) + parse_parts("other", [plain])
    assert list_foreign_edits("own/", parts, [], Owners({"orders": "own"}, {"psp": "own"})) == []


@pytest.mark.parametrize("name", ADDITIONS)
def test_owner_cannot_remove_a_trusted_member_that_a_copy_keeps(name):
    plain, extended = ADDITIONS[name]

    def list_errors(copy_text, owner):
        parts = parse_parts("own", [plain]) + parse_parts("other", [copy_text])
        owners = Owners({"orders": owner}, {"psp": owner})
        errors = list_foreign_edits("own/", parts, parse_parts("own", [extended]), owners)
        return ["has no effect" in error.message for error in errors]

    assert list_errors(extended, "own") == [True] * (name not in ("named", "open"))
    assert list_errors(extended, "other") == list_errors(plain, "own") == []


def test_subscriber_can_remove_a_namespace_before_the_publisher():
    plain, extended = ADDITIONS["namespace"]
    publisher = MODELS["orders"].partition("\nservices:")[2].replace("order_id", "id")
    assert not is_refused([extended], [plain], [extended, f"services:{publisher}"])
    assert is_refused(*([each, f"services:{publisher}"] for each in (extended, plain)), [extended])


@pytest.fixture
def service(sqlite_deployment, tmp_path):
    return Service(sqlite_deployment, tmp_path)


def test_service_of_another_owner_cannot_be_taken_by_a_table(service):
    owners = "owners: {services: {ledger: billing, mail: billing}}"
    company = Company(service, POLICY.partition("owners:")[0] + owners)
    table = "  ledger: {tables: {entries: {key: id}}}\n"
    result = company.run_in_repository("submit", "mail", MODELS["mail"] + table)
    assert (result.returncode, "gives the service `ledger`" in result.stderr) == (2, True)
    assert "gives the service `ledger`" in company.publish("mail", MODELS["mail"] + table)["error"]
    assert "error" not in company.publish("mail", f"# A comment.\n{MODELS['mail']}")
    assert "error" not in company.publish("billing", MODELS["billing"] + table)


def test_typo_beside_a_shared_procedure_blocks_no_unrelated_edit(service):
    company = Company(service, policy=None)
    assert "error" not in company.publish("orders", LIBRARY + MODELS["orders"])
    step = "{use: notify, arguments: {id: input.misspelled}}"
    text = MODELS["mail"].replace("{call: mailer, key: input.order_id}", step)
    assert "misspelled" in company.publish("mail", text)["error"]
    edit = MODELS["billing"].replace("input.order_id}]", "input.order_id}, {return: ok}]")
    result = company.run_in_repository("submit", "billing", edit)
    assert result.returncode == 0, result.stdout
