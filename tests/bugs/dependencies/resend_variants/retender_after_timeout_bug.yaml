# A tender without an answer goes to a second carrier, and the first is not withdrawn.
# expect dispatch.tender/idempotency: not_proven
topics:
  tenders:
    fields:
      load_id: string
      carrier: [first, second]
    identity: [load_id, carrier]
  accepted:
    fields: {load_id: string}
    identity: [load_id]
externals:
  carriers: {idempotency: by_key}
services:
  dispatch:
    tables:
      loads:
        key: [load_id]
        columns:
          status: [tendered, retendered, booked]
        initial: absent
    operations:
      tender:
        request:
          fields: {load_id: string}
          identity: [load_id]
        steps:
        - transaction:
          - insert: loads
            key: input.load_id
            values: {status: tendered}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              publish: tenders
              outbox: commands
              values: {load_id: input.load_id, carrier: first}
      retender:
        poll: {table: loads, where: row.status == tendered and expired()}
        steps:
        - transaction:
          - update: loads
            key: input.load_id
            where: row.status == tendered
            set: {status: retendered}
            as: is_mine
          - if: is_mine
            then:
              publish: tenders
              outbox: commands
              values: {load_id: input.load_id, carrier: second}
      confirm:
        subscribe: accepted
        steps:
        - update: loads
          key: input.load_id
          set: {status: booked}
  gateway:
    operations:
      book:
        subscribe: tenders
        steps:
        - call: carriers
          key: [input.load_id, input.carrier]
        - publish: accepted
          values: {load_id: input.load_id}
runtime:
  operations:
    dispatch.tender: {routing: round_robin}
    dispatch.retender: {routing: round_robin}
    dispatch.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    gateway.book: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
