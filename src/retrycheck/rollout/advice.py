"""The order of deployments in which each kind of unsafe edit is safe."""

ADVICE = {
    "changed_key": (
        "Keep the key of each input that the old release can have begun. First deploy a release "
        "that stores the old key in a `bookkeeping` row before the call, and sends the stored one. "
        "Store the new key in a later pull request."
    ),
    "broken_intent": (
        "Each release keeps the flow or the `once_per` by its own keys and guards, which the other "
        "does not see. First deploy a release that uses the old and the new ones, and remove the "
        "old ones in a later pull request."
    ),
    "changed_guard": (
        "Write both keys first: deploy a release that records and tests the old and the new guard "
        "in one transaction. Remove the old one in a later pull request, once no input of the "
        "earlier release can be delivered again. If a table only has a new name and keeps its "
        "rows, declare `renamed_from`."
    ),
    "changed_message": (
        "Keep the identity and the values that the old release sends for an input. Put a new value "
        "in a further `optional` field, and let the receivers switch to it in a later pull request."
    ),
    "replaced_work": (
        "One input can get the work of both releases. Give the old and the new step one key or one "
        "guard, and deploy that first. If the steps are unrelated, add the one and remove the "
        "other in separate pull requests. If a table or an external only has a new name, declare "
        "`renamed_from`."
    ),
    "lost_work": (
        "One release leaves a state from which the other does not finish. First deploy a release "
        "that finishes the inputs of both, and change what it records in a later pull request."
    ),
    "stuck_input": (
        "The new release must finish every row, message and call of the old one. First deploy a "
        "release that handles both forms, then switch the writer, and remove the old form last, "
        "once none is left."
    ),
    "changed_exclusion": (
        "Attempts of the two releases do not exclude each other. First deploy a release that uses "
        "both the old and the new lock, version or routing, and remove the old one in a later pull "
        "request."
    ),
    "changed_result": (
        "Return what the old release returned for a request that it has answered: store the result "
        "first, and change it in a later pull request."
    ),
    "moved_work": (
        "First deploy the work in its new place too, with the same key and values, and remove it "
        "from the old place in a later pull request."
    ),
    "moved_inputs": (
        "Give both steps one key or one guard. Then widen the one condition, and narrow the other "
        "in a later pull request. If the two edits are unrelated, merge them separately."
    ),
    "new_counter": (
        "First deploy the step that undoes the count, only for rows that have a new mark. Count "
        "and mark them in a later pull request."
    ),
    "changed_value": (
        "Deploy the reader first, so that it handles both values. Switch the writer in a second "
        "pull request, and drop the old value in a third."
    ),
    "missing_value": (
        "Deploy the writer first, and backfill what it wrote before. Let the reader depend on the "
        "value in a later pull request. To remove a value, deploy the reader first."
    ),
    "switched_source": (
        "Let the subscribers compare a version, and declare `publish_order: none` until the "
        "deployment has ended. Or stop the old release, and empty its outbox, before the new one "
        "starts."
    ),
    "unread_dead_letters": (
        "Keep the subscriber of the old topic beside that of the new one. Remove it in a later "
        "pull request, once that topic is empty."
    ),
    "changed_type": (
        "Add a field or a column of the new type, write both, and switch the readers in a later "
        "pull request."
    ),
}
