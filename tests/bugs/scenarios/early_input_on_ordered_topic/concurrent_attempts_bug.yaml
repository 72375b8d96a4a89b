# The topic is ordered, but a cancellation can overtake a creation that is still running.
# expect app.h/recoverability: unknown
topics:
  t:
    fields:
      event_id: string
      kind: [created, removed]
      order_id: string
    identity: [event_id]
services:
  app:
    tables:
      picks:
        key: [order_id]
        columns:
          status: [new, paid, shipped, cancelled]
        initial: absent
    operations:
      h:
        subscribe: t
        steps:
        - if: input.kind == created
          then:
          - insert: picks
            values: {status: new}
            on_conflict: ignore
            key: [input.order_id]
          else:
          - update: picks
            set: {status: cancelled}
            key: [input.order_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  topics:
    t: {ordering: total, publish_order: preserved}
