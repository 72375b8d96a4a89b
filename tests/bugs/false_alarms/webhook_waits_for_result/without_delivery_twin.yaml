# The model does not say whether a charge that crashes is retried.
# expect billing.settle/recoverability: unknown
topics:
  settled:
    fields: {charge_id: string}
    identity: [charge_id]
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      charges:
        key: [charge_id]
        columns:
          status: [pending, settled]
        initial: absent
    operations:
      charge:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {call: psp, key: input.order_id, as: charge}
        - insert: charges
          key: charge.id
          values: {status: pending}
          on_conflict: ignore
      settle:
        subscribe: settled
        steps:
        - update: charges
          key: input.charge_id
          set: {status: settled}
          as: is_found
        - if: not is_found
          then: {fail: unknown_charge}
runtime:
  operations:
    billing.charge: {routing: round_robin}
    billing.settle: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
