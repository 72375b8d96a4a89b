# expect b.bill/idempotency: proven
# expect b.bill/recoverability: proven
# expect b.bill/race_freedom: proven
# One use sees the reads of two tables, which share only the column `open`.
topics:
  c: {fields: {id: string, k: string, f: bool}, identity: id}
  out: {fields: {id: string, amount: int}, identity: id}
services:
  b:
    tables:
      orders: {key: k, columns: {total: int, open: bool}, initial: present}
      trips: {key: k, columns: {fare: int, open: bool}, initial: present}
    operations:
      bill:
        subscribe: c
        steps:
          - if: input.f
            then: [{read: orders, key: input.k, as: found}, {publish: out, values: {id: input.id, amount: found.total}}]
            else: [{read: trips, key: input.k, as: found}, {publish: out, values: {id: input.id, amount: found.fare}}]
          - {if: found.open, then: {return: open}}
runtime: {operations: {b.bill: {delivery: at_least_once}}}
