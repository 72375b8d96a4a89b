# Whichever of payment and clearance commits second must release the container. Each misses the other's uncommitted row.
# expect port.record_payment/idempotency: proven
# expect port.record_payment/race_freedom: not_proven
services:
  port:
    tables:
      containers: {key: container_id, columns: {is_released: bool}, initial: {is_released: false}}
      payments: {key: container_id, initial: absent}
      clearances: {key: container_id, initial: absent}
    operations:
      record_payment:
        request: {fields: {container_id: string}, identity: container_id}
        steps:
          - transaction:
              - {read: containers, key: input.container_id, as: container}
              - {insert: payments, key: input.container_id, on_conflict: ignore}
              - {read: clearances, key: input.container_id, as: clearance}
              - {if: exists(clearance), then: {let: {state: ready}}, else: {let: {state: waiting}}}
              - {if: state == ready, then: [{update: containers, key: input.container_id, set: {is_released: true}}]}
        requires: {idempotency: true}
      record_clearance:
        request: {fields: {container_id: string}, identity: container_id}
        steps:
          - transaction:
              - {read: containers, key: input.container_id, as: container}
              - {insert: clearances, key: input.container_id, on_conflict: ignore}
              - {read: payments, key: input.container_id, as: payment}
              - {if: exists(payment), then: {let: {state: ready}}, else: {let: {state: waiting}}}
              - {if: state == ready, then: [{update: containers, key: input.container_id, set: {is_released: true}}]}
runtime:
  operations:
    port.record_payment: {routing: round_robin}
    port.record_clearance: {routing: round_robin}
