topics:
  orders: {fields: {id: string}, identity: id}
  audit: {fields: {event_id: string, id: string}, identity: event_id}
  pay: {fields: {event_id: string, id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      inbox: {key: id, bookkeeping: true}
    operations:
      place: {subscribe: orders, steps: [{call: psp, key: [input.id, hold]}, {transaction: [{insert: inbox, key: input.id, on_conflict: ignore, as: first}, {if: first, then: {publish: pay, bookkeeping: true, outbox: events, values: {event_id: fresh(), id: input.id}}}]}]}
  billing:
    operations:
      charge: {subscribe: pay, steps: {call: psp, key: input.event_id}}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
