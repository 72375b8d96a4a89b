# The first change times out and is given up. The second is applied. The first request then reaches
# the callee, and overwrites the new address with the old one.
# expect sync.push/ordering: not_proven
# expected failure: A called operation is never applied after its call timed out, so `serialization` and `ordering` are proven
topics:
  changes: {fields: {event_id: string, order_id: string, address: string}, identity: event_id}
services:
  sync:
    operations:
      push:
        subscribe: changes
        requires: {ordering: {key: order_id}}
        steps:
          - call: labels.set_address
            values: {event_id: input.event_id, order_id: input.order_id, address: input.address}
            on_timeout: {return: gave_up, abandoned: true}
  labels:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      labels: {key: order_id, columns: {address: string}}
    operations:
      set_address:
        request: {fields: {event_id: string, order_id: string, address: string}, identity: event_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: labels, key: input.order_id, set: {address: input.address}}}
runtime:
  topics:
    changes: {ordering: {key: order_id}, publish_order: preserved}
  operations:
    sync.push: {delivery: until_acknowledged, routing: {key: order_id}, pool: workers, after_failure: block}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
