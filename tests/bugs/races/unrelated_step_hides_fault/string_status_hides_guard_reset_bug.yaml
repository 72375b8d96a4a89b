# Two inputs reset the `string` status that guards a charge.
# expect billing.charge/idempotency: not_proven
topics:
  payments: {fields: {event_id: string, order_id: string}, identity: event_id}
  steps: {fields: {event_id: string, order_id: string}, identity: event_id}
services:
  billing:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      orders: {key: order_id, columns: {status: string, charge_count: int}, initial: present}
    operations:
      charge:
        subscribe: payments
        steps:
          - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid, charge_count: row.charge_count + 1}}
      toggle:
        subscribe: steps
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {read: orders, key: input.order_id, for_update: true, as: order}
              - if: order.status == paid
                then: {let: {next_status: cancelled}}
                else: {let: {next_status: new}}
              - {update: orders, key: input.order_id, set: {status: next_status}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once, early_inputs: excluded}
    billing.toggle: {delivery: at_least_once, early_inputs: excluded}
