topics:
  charges: {fields: {order_id: string, with_fee: {optional: bool}}, identity: order_id}
externals:
  psp: {idempotency: none, once_per: step}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {publish: charges, values: {order_id: input.order_id}}
  billing:
    operations:
      charge:
        subscribe: charges
        steps:
          - {call: psp}
          - {if: input.with_fee, then: {call: psp}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
