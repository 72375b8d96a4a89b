"""Narrows the common targets of two sends by tracing only the receivers that send further.

Two works differ if their paths send different values to one topic or operation. So a comparison of
two publishes rules out all subscribers of a busy topic, and the query reads none of their steps.
"""

import itertools
from collections import defaultdict

from retrycheck.lints.attempts import StepInstance
from retrycheck.lints.fan_out import iter_all_sites, passes_input
from retrycheck.lints.repeated_work import (
    Target,
    have_different_sends,
    is_keyed_target,
    list_work_sites,
)
from retrycheck.lints.work_targets import (
    collect_own_targets,
    iter_receiver_targets,
    list_forwarding_subscribers,
)
from retrycheck.model.steps import get_step_target

# With fewer common targets, the trace of all their subscribers is as cheap.
MIN_TARGET_COUNT = 16


def select_comparable_targets(
    first: StepInstance, second: StepInstance, targets: frozenset[Target]
) -> frozenset[Target]:
    """Omit those of the common `targets` on which `have_different_sends` holds for all works."""
    if len(targets) < MIN_TARGET_COUNT or not all(map(is_keyed_target, targets)):
        return targets

    def list_subscribers(publish: StepInstance) -> list[str]:
        relations, topic = publish.attempt.relations, get_step_target(publish.step)
        return list_forwarding_subscribers(relations, topic, targets, is_relayed=True)

    def group_sends(start: StepInstance) -> dict[frozenset[Target], list[StepInstance]]:
        sends = defaultdict(list, {collect_own_targets(start): [start]})
        sites = iter_all_sites(
            [start], passes_input, targets, True, list_work_sites, list_subscribers
        )
        for site in filter(passes_input, sites):
            for reached in iter_receiver_targets(site, is_relayed=True):
                sends[reached].append(site)
        return sends

    own, other = (
        [(common, sites) for key, sites in group_sends(start).items() if (common := key & targets)]
        for start in (first, second)
    )
    selected = set[Target]()
    for (own_targets, own_sites), (other_targets, other_sites) in itertools.product(own, other):
        common = own_targets & other_targets
        pairs = itertools.product(own_sites, other_sites)
        if not (common <= selected or all(itertools.starmap(have_different_sends, pairs))):
            selected |= common
    return frozenset(selected)
