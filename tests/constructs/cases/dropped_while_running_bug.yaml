# expect tracking.move/ordering: not_proven
# The broker has forgotten a position whose attempt still runs on the old process.
topics:
  positions: {fields: {event_id: string, truck_id: string, city: string}, identity: event_id}
services:
  tracking:
    tables:
      trucks: {key: truck_id, columns: {city: string}, initial: present}
    operations:
      move:
        subscribe: positions
        requires: {ordering: {key: truck_id}, recoverability: atomic}
        steps: {update: trucks, key: input.truck_id, set: {city: input.city}}
runtime:
  topics:
    positions: {ordering: total, publish_order: preserved}
  operations:
    tracking.move:
      preset: {broker: rabbitmq, acknowledge: automatic}
      delivery: at_most_once
      after_failure: block
      routing: single_member
      pool: workers
  pools:
    workers: {preset: rabbitmq, concurrency: 1}
