"""The settings with which a report is shown. This imports nothing heavy."""

import posixpath
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Literal, NamedTuple

if TYPE_CHECKING:
    from retrycheck.schema.locations import Location
    from retrycheck.schema.pending import PendingNames
    from retrycheck.schema.policy import RunPolicy

# What sets the exit code: the worst verdict, or with a base the worst change.
Outcome = Literal["proven", "unknown", "disproven", "incomplete"]

DEFAULT_TEXT_WIDTH = 100
INVALID_BASE_NOTICE = (
    "without a valid base, any requirement may have been removed and any declaration strengthened; "
    "compare with the last valid model, or review the edit and pass --allow-weakened"
)


def describe_pending_components(project: str | None, names: Iterable[str]) -> str:
    return (
        f"the head of {project} lacks the latest publication of {', '.join(names)}, "
        "which would make it invalid, or awaits an approval"
    )


class Output(NamedTuple):
    """A rendered report. `summary` is one line."""

    blocks: Iterable[bytes]
    summary: str
    outcome: Outcome
    obligation_count: int


class ViewSettings(NamedTuple):
    """What the caller knows beyond the reports.

    `model_root` replaces `file_prefix` in the name of each file that has it, and has `/`
    separators. The other files are not in the caller's repository. `notices` are sentences.
    The model has outdated files of `pending_components`, which has the names in their latest files.
    """

    model_root: str = ""
    file_prefix: str = ""
    page_url: str | None = None
    notices: tuple[str, ...] = ()
    allow_weakened: bool = False
    # The edit was checked without the files of this base, so its deployment was not.
    lacks_base_model: bool = False
    pending_components: Mapping[str, "PendingNames | None"] = {}
    has_invalid_base: bool = False
    policy: "RunPolicy | None" = None

    @property
    def needs_review(self) -> bool:
        """Whether a report without a comparison fails, even if all of it is proven."""
        has_doubt = bool(self.pending_components) or self.has_invalid_base
        is_unjudged = (self.has_invalid_base or self.lacks_base_model) and self.policy is not None
        return is_unjudged or (has_doubt and not self.allow_weakened)

    def judge_counts(self, counts: Mapping[str, int]) -> Outcome:
        """Return the outcome of a report without a base, from its effective verdicts."""
        if counts["disproven"]:
            return "disproven"
        return "unknown" if counts["unknown"] or self.needs_review else "proven"

    def is_own_file(self, location: "Location") -> bool:
        return bool(location.file) and location.file.startswith(self.file_prefix)

    def get_path(self, location: "Location") -> str:
        if not self.is_own_file(location):
            return location.file
        return posixpath.join(self.model_root, location.file.removeprefix(self.file_prefix))

    def format_location(self, location: "Location") -> str:
        """Return an empty string for a change of the whole model, which has no file."""
        return location.file and f"{self.get_path(location)}:{location.line}:{location.column}"
