"""The coarse triggers that retiring-lints.md compares with the lints. Nothing imports this."""

from collections import Counter

from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.model.steps import Call, Publish


def map_triggers(profiles, name):
    """Return, by requirement, whether the narrow and the wide trigger ask about `name`."""

    def get_profile(operation):
        return profiles[operation.split(".")[0]]

    def get_footprint(operation):
        return get_profile(operation).footprints[operation]

    names = [name]
    for sender in names:
        for channel in get_footprint(sender).sends:
            subscribers = [
                n for p in profiles.values() for n in p.subscribers.get(channel.name, ())
            ]
            receivers = subscribers if channel.is_topic else [channel.name]
            names += [receiver for receiver in receivers if receiver not in names]
    own = get_footprint(name)
    is_shared = any(
        writer != operation
        for operation in names
        for table in get_footprint(operation).accessed_tables
        for writer, _ in get_profile(operation).table_writers.get(table, ())
    )
    has_output = bool(own.sends or own.externals or get_profile(name).pollers)
    call_counts = Counter(
        step.target
        for profile in profiles.values()
        for footprint in profile.footprints.values()
        for step in filter(is_marked_as_work, footprint.steps)
        if isinstance(step, Call) and not step.calls_operation
    )
    has_timer = any(profile.pollers for profile in profiles.values()) or any(
        getattr(step, "on_timeout", None) is not None for step in own.steps
    )
    send_count = sum(isinstance(s, Call | Publish) for n in names for s in get_footprint(n).steps)
    has_two_calls = any(call_counts[e] > 1 for n in names for e in get_footprint(n).externals)
    races = is_shared and has_output, is_shared or sum(map(is_marked_as_work, own.steps)) > 1
    return {
        "race_freedom": races,
        "recoverability": races,
        "idempotency": (
            has_two_calls or (is_shared and bool(own.sends)),
            has_output and (send_count > 1 or has_timer or is_shared),
        ),
    }
