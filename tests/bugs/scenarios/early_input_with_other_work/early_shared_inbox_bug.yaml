# Both subscribers record their messages in one table that is work.
# expect c.cancel/recoverability: not_proven
topics:
  t1: &o {fields: {event_id: string, order_id: string}, identity: event_id}
  t2: *o
services:
  c:
    tables:
      inbox: {key: [source, event_id], initial: absent}
      orders: {key: order_id, columns: {status: [open, cancelled]}, initial: absent}
    operations:
      place:
        subscribe: t1
        steps:
          transaction:
            - {insert: inbox, key: [place, input.event_id], on_conflict: ignore, as: is_new}
            - {if: is_new, then: {insert: orders, key: input.order_id, values: {status: open}, on_conflict: ignore}}
      cancel:
        subscribe: t2
        steps:
          transaction:
            - {insert: inbox, key: [cancel, input.event_id], on_conflict: ignore, as: is_new}
            - {if: is_new, then: {update: orders, key: input.order_id, set: {status: cancelled}}}
runtime:
  operations:
    c.cancel: {delivery: at_least_once, early_inputs: possible}
