# One event adds a point on two routes, under two derived identifiers.
# expected failure: two subscribers that each add a literal are not compared
# expect r2.f/idempotency: not_proven
topics:
  paid:
    fields: {oid: string, cid: string}
    identity: oid
  copy:
    fields: {oid: string, cid: string}
    identity: oid
services:
  r1:
    operations:
      f:
        subscribe: paid
        steps:
        - publish: copy
          values: {oid: input.oid, cid: input.cid}
  r2:
    operations:
      f:
        subscribe: paid
        steps:
        - call: pts.add
          values: {rid: 'derive(a, input.oid)', cid: input.cid}
      g:
        subscribe: copy
        steps:
        - call: pts.add
          values: {rid: 'derive(b, input.oid)', cid: input.cid}
  pts:
    tables:
      inbox: {key: rid, bookkeeping: true}
      c:
        key: cid
        columns: {n: int}
        initial: present
    operations:
      add:
        request:
          fields: {rid: string, cid: string}
          identity: rid
        steps:
        - transaction:
          - {insert: inbox, key: input.rid, on_conflict: ignore, as: n}
          - if: n
            then:
              update: c
              key: input.cid
              set: {n: row.n + 1}
runtime:
  operations:
    r1.f: {delivery: at_least_once, routing: round_robin}
    r2.f: {delivery: at_least_once, routing: round_robin}
    r2.g: {delivery: at_least_once, routing: round_robin}
    pts.add: {routing: round_robin}
