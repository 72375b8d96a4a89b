topics:
  orders: {fields: {id: string}, identity: id}
  pay: {fields: {event_id: string, id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: {publish: pay, bookkeeping: true, values: {event_id: fresh(), id: input.id}}}
  billing:
    operations:
      charge: {subscribe: pay, steps: {call: psp, key: input.event_id}}
runtime:
  operations:
    shop.place: {delivery: at_most_once}
    billing.charge: {delivery: at_least_once}
