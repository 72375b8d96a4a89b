# `reserve` is sold out, and `release` finds no hold. After a restock, a redelivered `reserve` holds the goods for ever.
# expect sync.push/ordering: not_proven
# expected failure: A repeated request can do work that the first one skipped, and the caller's `ordering` is proven as if it did none
topics:
  commands: {fields: {event_id: string, order_id: string, sku: string, kind: [reserve, release]}, identity: event_id}
services:
  sync:
    operations:
      push:
        subscribe: commands
        requires: {ordering: {key: order_id}}
        steps:
          - if: input.kind == reserve
            then: {call: stock.reserve, values: {event_id: input.event_id, order_id: input.order_id, sku: input.sku}}
            else: {call: stock.release, values: {event_id: input.event_id, order_id: input.order_id}}
  stock:
    tables:
      inbox: {key: [kind, event_id], bookkeeping: true, initial: absent}
      items: {key: sku, columns: {is_available: bool}, initial: present}
      holds: {key: order_id, columns: {status: [held, released]}}
    operations:
      restock:
        request: {fields: {sku: string}, identity: sku}
        steps: {update: items, key: input.sku, set: {is_available: true}}
      reserve:
        request: {fields: {event_id: string, order_id: string, sku: string}, identity: event_id}
        steps:
          - transaction:
              - {read: items, key: input.sku, for_update: true, as: item}
              - {if: not item.is_available, then: {return: sold_out}}
              - {insert: inbox, key: [reserve, input.event_id], on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: holds, key: input.order_id, values: {status: held}, on_conflict: update}}
      release:
        request: {fields: {event_id: string, order_id: string}, identity: event_id}
        steps:
          - transaction:
              - {insert: inbox, key: [release, input.event_id], on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: holds, key: input.order_id, values: {status: released}, on_conflict: update}}
runtime:
  topics:
    commands: {ordering: {key: order_id}, publish_order: preserved}
  operations:
    sync.push: {delivery: at_least_once, routing: {key: order_id}, pool: workers, after_failure: block}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
