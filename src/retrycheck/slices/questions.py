"""The findings that have no execution. Reports store their kinds, so those never change."""

from typing import Literal, NamedTuple

QuestionKind = Literal["undeclared-effect", "unnamed-effect", "uncounted-call"]


class QuestionText(NamedTuple):
    explanation: str
    advice: str


QUESTION_TEXTS: dict[QuestionKind, QuestionText] = {
    "undeclared-effect": QuestionText(
        "A call does work at an external that has no `once_per`, and that no flow limits. The same "
        "steps can be a double charge or two intended payments, so the model has to say which.",
        "Add `once_per` to the external, with the names of what must happen only once, such as the "
        "order. Write `step` only if each input needs each call: proofs trust that.",
    ),
    "unnamed-effect": QuestionText(
        "A call has no value for a name of `once_per`, or one that can be `null` or that each "
        "attempt generates anew, or that identifies only its message. Its effect can then not be "
        "compared with another.",
        "Give the call a value for each name that is never `null`, and the same in each attempt: "
        "in its `values`, or with `counts`.",
    ),
    "uncounted-call": QuestionText(
        "A flow covers an external, and a call of that external does not count for the flow.",
        "Add the counter that the call stands for to its `counts`.",
    ),
}
