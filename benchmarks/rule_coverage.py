"""Measures the share of the goals of a generated company that rules prove, and their time.

python -m benchmarks.rule_coverage [--seed 1] [--scale 1] [--wide-share 0.1] [--list-misses]
"""

import argparse
import gc
import time
from collections import Counter, defaultdict
from collections.abc import Iterator

from benchmarks.company import generate_company
from retrycheck.analysis.footprints import get_input_channel
from retrycheck.model.loader import ModelLoader
from retrycheck.premises.premises import Premise, create_premise_goal
from retrycheck.premises.slicing import build_goal_slice, build_requirement_slice
from retrycheck.relations.index import ModelIndex
from retrycheck.rules.prove import apply_rules
from retrycheck.slices.results import RuleProof
from retrycheck.slices.slices import Slice


def iter_slices(index: ModelIndex) -> Iterator[Slice]:
    """Yield the slice of each requirement, and of each dependency that an operation can have."""
    for profile in index.profiles.values():
        for name, operation in profile.service.operations.items():
            for requirement in operation.requirements:
                yield build_requirement_slice(index, f"{name}/{requirement}")
            premises = [Premise("absorbs_duplicates", get_input_channel(operation))]
            premises += [
                Premise("keeps_identity", channel, field=field)
                for channel, steps in profile.footprints[name].sends.items()
                for field in steps[0].values
            ]
            for premise in premises:
                yield build_goal_slice(index, create_premise_goal(premise, operation), {})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--wide-share", type=float, default=0.1)
    parser.add_argument("--list-misses", action="store_true")
    arguments = parser.parse_args()
    company = generate_company(arguments.seed, arguments.scale, wide_share=arguments.wide_share)
    slices = list(iter_slices(ModelIndex(ModelLoader().load(company.files).model)))
    # A worker does not hold the whole company, so keep it out of garbage collections.
    gc.freeze()
    rule_counts: dict[str, Counter[str]] = defaultdict(Counter)
    seconds: dict[str, list[float]] = defaultdict(list)
    for slice_ in slices:
        goal = slice_.goal
        goal_id = f"{goal.operation}/{goal.property}"
        start = time.process_time()
        result = apply_rules(slice_)
        seconds[goal.property].append(time.process_time() - start)
        proof = result if isinstance(result, RuleProof) else None
        if goal_id in company.seeded_bugs:
            if proof is not None and not proof.repeats:
                print(f"proven despite the seeded bug {company.seeded_bugs[goal_id]}: {goal_id}")
        elif proof is None:
            rule_counts[goal.property]["(none)"] += 1
            if arguments.list_misses:
                print(goal_id, result.reason)
        else:
            rule_counts[goal.property][proof.rule + " with facts" * bool(proof.consumed_facts)] += 1
    for name, counts in sorted(rule_counts.items()):
        share = 1 - counts["(none)"] / counts.total()
        mean, longest = sum(seconds[name]) / len(seconds[name]), max(seconds[name])
        print(
            f"{name}: {share:.1%} of {counts.total()} goals without a seeded bug, "
            f"mean {mean * 1000:.2f} ms, maximum {longest * 1000:.0f} ms, {dict(counts)}"
        )
    print(f"{len(slices)} goals in {sum(map(sum, seconds.values())):.1f} CPU seconds")


if __name__ == "__main__":
    main()
