# Five faults between operations had no lint

- **Found by** independent tests of the verdicts, by models.
- **Symptom, cause and fix.** Each of these was proven:

| Design | Cause | Fix |
|---|---|---|
| Two subscribers of different topics store different statuses behind inboxes | `delegated-status` looked only at callees | It also takes own updates |
| A deposit is inserted by its request, and by the subscriber of its event | `double-route` compared only increments and calls | It compares inserts with equal values and different keys |
| Two changes of an address reach a keyed provider in either order | A provider that keeps the latest value has the steps of one that applies each call | The lint `sent-setting` asks about both |
| A release overtakes a reservation that a subscriber leaves to a callee | Pending receivers ended at the subscriber | They include its callees in the service |
| A stale copy reaches a view through a callee | `stale-projection` ended at the subscriber | It follows the subscriber's calls |

- **Limit.** `sent-setting` does not ask about a call with an amount, or with the identity among its values.
- **Tests.** `two_statuses_behind_inboxes_bug`, `local_insert_bug`, `setting_to_keyed_provider_bug` and `adapter_hides_lints` in `tests/bugs`.
