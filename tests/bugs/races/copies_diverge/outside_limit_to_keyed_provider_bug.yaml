# Two changes of a limit from outside the model reach the provider in either order.
# expected failure: a payment has the same steps
# expect crm.sync/race_freedom: not_proven
topics:
  changed: {fields: {event_id: string, user_id: string, limit: int}, identity: event_id}
externals:
  mailer: {idempotency: by_key, once_per: event_id}
services:
  crm:
    operations:
      sync:
        subscribe: changed
        steps:
          - {call: mailer, key: input.event_id, values: {user_id: input.user_id, limit: input.limit}}
runtime: {operations: {crm.sync: {routing: round_robin, delivery: at_least_once}}}
