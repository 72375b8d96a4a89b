# By default RabbitMQ dead-letters at most once, so the proof lists an assumption.
# expect billing.invoice/recoverability: proven
topics:
  deliveries: {fields: {parcel_id: string}, identity: parcel_id}
externals:
  invoicing: {idempotency: by_key}
services:
  billing:
    operations:
      invoice:
        subscribe: deliveries
        steps: {call: invoicing, key: input.parcel_id}
runtime:
  operations:
    billing.invoice:
      preset: {broker: rabbitmq, acknowledge: after_handler, on_failure: redrive}
