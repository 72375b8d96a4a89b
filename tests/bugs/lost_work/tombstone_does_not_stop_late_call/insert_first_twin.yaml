# The compensation first inserts its tombstone, and then undoes a debit that has committed.
# expect checkout.pay/recoverability: proven
services:
  checkout:
    tables:
      dec:
        key: o
        columns: {p: bool}
        initial: absent
        bookkeeping: true
    operations:
      pay:
        request:
          fields: {o: string, w: string}
          identity: o
        steps:
        - call: wallet.debit
          values: {o: input.o, w: input.w}
          as: debit
          on_timeout: []
          reconciles: true
        - insert: dec
          key: input.o
          values: {p: debit.outcome == ok}
          on_conflict: ignore
        - {read: dec, key: input.o, as: d}
        - if: d.p
          then: {return: ok}
        - call: wallet.credit
          values: {o: input.o, w: input.w}
          compensates: debit
        - {return: failed, rejected: true}
  wallet:
    tables:
      w:
        key: w
        columns: {b: int}
        initial: present
      debits:
        key: o
        columns:
          s: [debited, cancelled]
        initial: absent
        bookkeeping: true
    operations:
      debit:
        request:
          fields: {o: string, w: string}
          identity: o
        steps:
        - transaction:
          - insert: debits
            key: input.o
            values: {s: debited}
            on_conflict: ignore
            as: n
          - if: not n
            then: {return: ok}
          - update: w
            key: input.w
            set: {b: row.b - 1}
      credit:
        request:
          fields: {o: string, w: string}
          identity: o
        steps:
        - transaction:
          - insert: debits
            key: input.o
            values: {s: cancelled}
            on_conflict: ignore
          - update: debits
            key: input.o
            where: row.s == debited
            set: {s: cancelled}
            as: n
          - if: n
            then:
              update: w
              key: input.w
              set: {b: row.b + 1}
runtime:
  operations:
    wallet.debit: {late_calls: possible, routing: round_robin}
    wallet.credit: {routing: round_robin}
    checkout.pay: {routing: round_robin}
