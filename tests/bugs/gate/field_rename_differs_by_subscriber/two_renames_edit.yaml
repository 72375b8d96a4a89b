# expect exit: 1
topics:
  orders: {fields: {id: string, order_ref: string, client: string}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: step}
  mail: {idempotency: by_key, once_per: step}
services:
  billing:
    operations:
      charge: {subscribe: orders, steps: {call: psp, key: [input.id, input.client]}}
  notes:
    operations:
      notify: {subscribe: orders, steps: {call: mail, key: [input.id, input.order_ref], values: {to: input.client}}}
runtime:
  operations: {billing.charge: {delivery: at_least_once}, notes.notify: {delivery: at_least_once}}
