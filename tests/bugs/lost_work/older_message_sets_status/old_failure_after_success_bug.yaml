# The failure of a first payment attempt arrives after the success of the second, and overwrites it.
# expect orders.record/race_freedom: unknown
topics:
  results:
    fields:
      event_id: string
      order_id: string
      kind: [succeeded, failed]
    identity: [event_id]
services:
  orders:
    tables:
      orders:
        key: [order_id]
        columns:
          status: [new, paid, unpaid]
        initial: {status: new}
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      record:
        subscribe: results
        steps:
        - transaction:
          - insert: inbox
            key: [input.event_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - if: input.kind == succeeded
            then:
              update: orders
              key: input.order_id
              set: {status: paid}
            else:
              update: orders
              key: input.order_id
              set: {status: unpaid}
runtime:
  operations:
    orders.record: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  topics:
    results: {ordering: none}
