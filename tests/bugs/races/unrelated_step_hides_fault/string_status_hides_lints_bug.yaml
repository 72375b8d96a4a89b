# Two carriers get one load, whose status is a `string`.
# expect tendering.accept/idempotency: not_proven
topics:
  acceptances: {fields: {load_id: string, carrier_id: string}, identity: [load_id, carrier_id]}
  confirmations: {fields: {load_id: string, carrier_id: string}, identity: [load_id, carrier_id]}
services:
  tendering:
    tables:
      inbox: {key: [load_id, carrier_id], initial: absent, bookkeeping: true}
      loads: {key: load_id, columns: {state: string}, initial: {state: offered}}
    operations:
      accept:
        subscribe: acceptances
        steps:
          - transaction:
              - {insert: inbox, key: [input.load_id, input.carrier_id], on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: loads, key: input.load_id, set: {state: covered}}
              - {publish: confirmations, outbox: events, values: {load_id: input.load_id, carrier_id: input.carrier_id}}
runtime:
  operations:
    tendering.accept: {delivery: at_least_once}
