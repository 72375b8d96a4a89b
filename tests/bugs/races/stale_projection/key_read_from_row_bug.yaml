# Total of the order of a changed line.
# expect shop.b/race_freedom: not_proven
topics:
  ch:
    fields: {id: string, line: string}
    identity: id
services:
  shop:
    tables:
      lines:
        key: line
        columns: {o: string}
        initial: present
      amounts:
        key: [o, line]
        columns: {n: int}
        initial: absent
      tot:
        key: o
        columns: {n: int}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      add:
        request:
          fields: {o: string, line: string}
          identity: o
        steps:
        - insert: amounts
          key: [input.o, input.line]
          values: {n: 1}
          on_conflict: ignore
      b:
        subscribe: ch
        steps:
        - transaction:
          - {insert: inbox, key: input.id, on_conflict: ignore, as: n}
          - {read: lines, key: input.line, as: l}
          - {read: amounts, prefix: l.o, sum: row.n, as: s}
          - if: n
            then:
            - update: tot
              key: l.o
              set: {n: s.sum}
runtime:
  operations:
    shop.add: {routing: round_robin}
    shop.b: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
