# An event that skips a version is acknowledged.
# expect c.apply/recoverability: not_proven
topics:
  t1: {fields: {event_id: string, order_id: string, version: int}, identity: event_id}
services:
  c:
    tables:
      orders: {key: order_id, columns: {version: int}, initial: present}
    operations:
      apply:
        subscribe: t1
        steps: {update: orders, key: input.order_id, where: row.version + 1 == input.version, set: {version: input.version}}
runtime:
  topics: {t1: {ordering: none}}
  operations:
    c.apply: {delivery: at_least_once, early_inputs: possible}
