# The declared rows keep the insert from running, so a proof must cover any rows.
# expect shop.own/idempotency: not_proven
services:
  shop:
    tables:
      a:
        key: id
        columns:
          stage: [new, done]
        initial: absent
    operations:
      own:
        request:
          fields: {id: string}
          identity: id
        steps:
        - lock: mutex
          steps:
          - {read: a, key: input.id, as: current}
          - if: (current.stage == new)
            then:
            - insert: a
              values: {stage: done}
              key: fresh()
          lifetime: session
