# expect billing.charge/idempotency: disproven
# A redelivered message is in another batch, so a key for the batch is new. A `list_of` would prove this.
topics:
  orders: {fields: {event_id: string, amount: int}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: {topic: orders, batch: true}
        steps:
          - let: {batch_id: fresh()}
          - {call: psp, key: [batch_id, input.event_id], values: {amount: input.amount}}
runtime:
  operations:
    billing.charge: {delivery: until_acknowledged}
