# Both senders derive one key.
# expect psp/once_per: proven
topics:
  charges: {fields: {charge_id: string, id: string}, identity: charge_id}
externals:
  psp: {idempotency: by_key, once_per: id}
services:
  shop:
    operations:
      order:
        request: {fields: {id: string}, identity: id}
        steps: {publish: charges, values: {charge_id: "derive(charge, input.id)", id: input.id}}
      remind:
        request: {fields: {id: string}, identity: id}
        steps: {publish: charges, values: {charge_id: "derive(charge, input.id)", id: input.id}}
  billing:
    operations:
      charge:
        subscribe: charges
        steps: {call: psp, key: input.charge_id}
runtime:
  operations:
    shop.order: {routing: round_robin}
    shop.remind: {routing: round_robin}
    billing.charge: {delivery: at_least_once, routing: round_robin}
