# The first change finds no label and is acknowledged. The label is created, and the second change is applied.
# A redelivery of the first change then stores the old address.
# expect sync.push/ordering: not_proven
# expected failure: A repeated request can do work that the first one skipped, and the caller's `ordering` is proven as if it did none
bounds: {inputs: 3}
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
  labels:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      labels: {key: order_id, columns: {address: string}}
    operations:
      create:
        request: {fields: {order_id: string, address: string}, identity: order_id}
        steps: {insert: labels, key: input.order_id, values: {address: input.address}, on_conflict: ignore}
      set_address:
        request: {fields: {event_id: string, order_id: string, address: string}, identity: event_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {update: labels, key: input.order_id, set: {address: input.address}, as: found}
                  - {if: not found, then: {return: no_label, rollback: true}}
runtime:
  topics:
    changes: {ordering: {key: order_id}, publish_order: preserved}
  operations:
    sync.push: {delivery: at_least_once, routing: {key: order_id}, pool: workers, after_failure: block}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
