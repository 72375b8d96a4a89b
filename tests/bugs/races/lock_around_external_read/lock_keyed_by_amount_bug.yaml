# Two amounts of one account take different locks.
# expect s.h/race_freedom: not_proven
topics:
  t:
    fields: {oid: string, acc: string, amount: int}
    identity: oid
externals:
  get:
    idempotency: read_only
    outcomes: [enough, low]
  pay: {idempotency: by_key, once_per: step}
services:
  s:
    operations:
      h:
        subscribe: t
        steps:
        - lock: l
          key: [input.acc, input.amount]
          lifetime: session
          steps:
          - call: get
            values: {acc: input.acc, amount: input.amount}
            as: a
          - if: a.outcome == low
            then: {return: no_room}
          - call: pay
            key: input.oid
            values: {acc: input.acc, amount: input.amount}
runtime:
  externals:
    get: {dependent_answers: possible}
    pay: {late_calls: excluded}
  services:
    s: {connection_loss: excluded}
  operations:
    s.h: {delivery: at_least_once, routing: round_robin}
