# A failed payment can be retried.
# expect shop.w/race_freedom: proven
topics:
  cmds:
    fields: {id: string, o: string}
    identity: id
  res:
    fields: {id: string, o: string, ok: bool}
    identity: id
externals:
  card:
    idempotency: by_key
    outcomes: [ok, declined]
    failed_outcomes: [declined]
    on_mismatch: replay
services:
  shop:
    tables:
      orders:
        key: o
        columns:
          st: [new, pending, paid, failed]
        initial: present
      inbox:
        key: [h, id]
        initial: absent
        bookkeeping: true
    operations:
      w:
        request:
          fields: {id: string, o: string}
          identity: id
        steps:
        - transaction:
          - insert: inbox
            key: [one, input.id]
            on_conflict: ignore
            as: n
          - if: not n
            then:
            - {return: ok}
          - update: orders
            key: input.o
            where: row.st in (new, failed)
            set: {st: pending}
            as: u
          - if: u
            then:
            - publish: cmds
              values: {id: input.id, o: input.o}
              outbox: events
      f:
        subscribe: res
        steps:
        - transaction:
          - insert: inbox
            key: [two, input.id]
            on_conflict: ignore
            as: n
          - if: not n
            then:
            - {return: ok}
          - if: input.ok
            then:
            - update: orders
              key: input.o
              set: {st: paid}
            else:
            - update: orders
              key: input.o
              set: {st: failed}
  pay:
    operations:
      go:
        subscribe: cmds
        steps:
        - {call: card, key: input.id, as: p}
        - publish: res
          values: {id: input.id, o: input.o, ok: p.outcome == ok}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.f: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    pay.go: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
