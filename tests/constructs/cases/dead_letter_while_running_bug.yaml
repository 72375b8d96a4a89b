# expect tracking.move/ordering: not_proven
# SQS makes a position a dead letter while its attempt still runs on the old process.
topics:
  positions: {fields: {event_id: string, truck_id: string, city: string}, identity: event_id}
services:
  tracking:
    tables:
      received: {key: event_id, bookkeeping: true, initial: absent}
      trucks: {key: truck_id, columns: {city: string}, initial: present}
    operations:
      move:
        subscribe: positions
        requires: {ordering: {key: truck_id}, recoverability: atomic}
        steps:
          - transaction:
              - {insert: received, key: input.event_id, on_conflict: ignore, as: is_first}
              - {if: is_first, then: {update: trucks, key: input.truck_id, set: {city: input.city}}}
runtime:
  topics:
    positions: {preset: {broker: sqs_fifo, key: truck_id}, publish_order: preserved}
  operations:
    tracking.move:
      preset: {broker: sqs_fifo, acknowledge: after_handler, on_failure: dead_letter}
      after_failure: block
      redelivery_after_drop: excluded
      routing: single_member
      pool: workers
  pools:
    workers: {preset: sqs_fifo, concurrency: 1}
