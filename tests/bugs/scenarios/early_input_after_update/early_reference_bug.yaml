# The webhook compares the reference that a peer has yet to store.
# expect c.confirm/recoverability: not_proven
topics:
  t1: &o {fields: {order_id: string, reference: string}, identity: order_id}
  t2: *o
services:
  c:
    tables:
      orders: {key: order_id, columns: {reference: string, is_paid: bool}, initial: {reference: [null], is_paid: [false]}}
    operations:
      submit:
        subscribe: t1
        steps: {update: orders, key: input.order_id, set: {reference: input.reference}}
      confirm:
        subscribe: t2
        steps: {update: orders, key: input.order_id, where: row.reference == input.reference, set: {is_paid: true}}
runtime:
  operations:
    c.confirm: {delivery: at_least_once, early_inputs: possible}
