"""The bugs of wide handlers. Each violates its property within the default bounds."""

from dataclasses import dataclass
from typing import Literal

from benchmarks.company.designs import Step
from benchmarks.company.wide.fragments import WideFragmentGenerator, create_branch
from benchmarks.company.wide.specifications import DESIGNS, Design

# Relative to the decision. `within` is after its last step, so a bug there lies behind all tests.
Position = Literal["before", "within", "after"]


@dataclass(frozen=True)
class WideBug:
    """A bug that is not `can_be_rare` changes an option of a step that every input runs."""

    property_name: str
    designs: tuple[Design, ...] = DESIGNS
    can_be_rare: bool = True


WIDE_BUGS = {
    "call_in_transaction": WideBug("idempotency"),
    "provider_key_is_generated": WideBug("idempotency"),
    "increment_is_unguarded": WideBug("idempotency"),
    "publish_after_commit": WideBug("recoverability"),
    "timeout_is_ignored": WideBug("recoverability"),
    "mutable_value_among_arguments": WideBug("recoverability"),
    "quota_is_not_locked": WideBug("race_freedom"),
    "equal_version_is_applied": WideBug("idempotency", ("version_guard",)),
    "claim_never_expires": WideBug("recoverability", ("claim",)),
    "version_conflict_is_acknowledged": WideBug("recoverability", ("compare_and_set",)),
    "result_is_not_read_back": WideBug("result_replay", ("stored_result",)),
    "lock_can_expire": WideBug("serialization", ("lock",), can_be_rare=False),
    "row_is_not_locked": WideBug(
        "race_freedom",
        ("inbox", "guarded_status", "stored_result", "claim", "recovery_points"),
        can_be_rare=False,
    ),
}


class BugInjector:
    """Renders `bug`, which may be `None`. It draws nothing, so a bug changes no other step."""

    def __init__(self, fragments: WideFragmentGenerator, bug: str | None):
        self.fragments = fragments
        self.bug = bug

    def list_steps(self, bug: str, *steps: Step) -> list[Step]:
        """Return `steps` if `bug` is the handler's bug, under the rare condition if it has one."""
        if bug != self.bug:
            return []
        if not self.fragments.aggregate.is_bug_rare:
            return list(steps)
        witness = self.fragments.witness
        tests = [
            f"input.channel == {witness['channel']}",
            f"input.amount >= {witness['amount']} and input.amount < {witness['amount'] + 3}",
            "input.is_manual" if witness["is_manual"] else "not input.is_manual",
        ]
        return [create_branch(" and ".join(tests), *steps)]

    def list_added_steps(self, position: Position) -> list[Step]:
        """Return the steps at `position` of a bug that applies to every design."""
        fragments = self.fragments
        quotas = fragments.schema.declare_table(
            "quotas", "name", {"used": "int"}, initial="present"
        )
        update = {"update": quotas, "key": "overall"}
        call = fragments.create_call(
            "document_archive", "archive", {"record": fragments.entity_key}
        )
        notice = fragments.create_notice("receipt", fragments.aggregate.notice_topics[0])
        if position == "after":
            is_late = self.bug == "publish_after_commit"
            return [create_branch("must_publish", notice)] if is_late else []
        steps_by_bug: dict[str, list[Step]] = {
            "increment_is_unguarded": [update | {"set": {"used": "row.used + 1"}}],
            "timeout_is_ignored": [call | {"on_timeout": []}],
            # Within the decision, the lock of a statistics row could serialize this read.
            "quota_is_not_locked": [{"read": quotas, "key": "overall", "as": "quota"}],
        }
        if position == "within":
            steps_by_bug = {
                "call_in_transaction": [{"call": "edi_partner", "values": call["values"]}],
                "provider_key_is_generated": [call | {"key": [*call["key"], "fresh()"]}],
                "publish_after_commit": [{"let": {"must_publish": True}}],
                # The first peer changes the note, and nothing else that the handler tests.
                "mutable_value_among_arguments": [call | {"values": {"note": "current.note"}}],
                "quota_is_not_locked": [update | {"set": {"used": "quota.used + 1"}}],
            }
        return [
            step for bug, steps in steps_by_bug.items() for step in self.list_steps(bug, *steps)
        ]
