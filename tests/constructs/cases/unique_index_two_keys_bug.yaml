# expect port.record_payment/race_freedom: not_proven
# Payment and clearance each read before their commits, so both can miss the other, and nothing is released.
# No search sees that through an entry of the index.
topics:
  releases: {fields: {container: string}, identity: container}
services:
  port:
    tables:
      payments: {key: container, initial: absent}
      clearances:
        key: clearance_id
        columns: {container: string, remark: {optional: string}}
        unique_indexes: {by_container: container}
        initial: absent
    operations:
      record_payment:
        request: {fields: {container: string}, identity: container}
        steps:
          - transaction:
              - {insert: payments, key: input.container, on_conflict: ignore}
              - {read: clearances, index: by_container, key: input.container, as: clearance}
              - if: exists(clearance)
                then: {publish: releases, outbox: events, values: {container: input.container}}
      record_clearance:
        request: {fields: {container: string}, identity: container}
        steps:
          - transaction:
              - {insert: clearances, key: fresh(), values: {container: input.container}, on_conflict: ignore}
              - {read: payments, key: input.container, as: payment}
              - if: exists(payment)
                then: {publish: releases, outbox: events, values: {container: input.container}}
      annotate:
        request: {fields: {clearance_id: string, remark: string}, identity: clearance_id}
        steps: {update: clearances, key: input.clearance_id, set: {remark: input.remark}}
runtime:
  operations:
    port.record_payment: {routing: round_robin}
    port.record_clearance: {routing: round_robin}
