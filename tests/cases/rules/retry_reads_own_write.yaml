# A retry reads the `open` that the first commit of its input set, and so decrements.
# expect shop.process/idempotency: disproven
services:
  shop:
    tables:
      tickets:
        key: id
        columns:
          phase: [p0, p1, p2, p3]
      slots:
        key: key
        columns: {free: int, open: bool}
    operations:
      process:
        request:
          fields: {id: string, key: string}
          identity: id
        steps:
        - {read: slots, key: input.key, as: b0}
        - transaction:
          - update: tickets
            key: input.id
            set: {phase: p1}
            where: row.phase == p0
            as: b4
          - if: b4
            then:
            - update: slots
              key: input.key
              set: {open: 'true'}
        - {read: tickets, key: input.id, as: b7}
        - if: b7.phase == p1
          then:
          - transaction:
            - update: tickets
              key: input.id
              set: {phase: p2}
              where: row.phase == p1
        - {read: tickets, key: input.id, as: b12}
        - if: b12.phase == p2
          then:
          - update: tickets
            key: input.id
            set: {phase: p3}
            where: row.phase == p2
            as: b11
          - if: b11
            then:
            - if: b0.open
              then:
              - update: slots
                key: input.key
                set: {free: row.free - 1}

