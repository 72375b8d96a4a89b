# One write advances all stages, and the purge after the last one resets the guard of `start`.
# expect b.start/idempotency: not_proven
topics:
  fees: {fields: {id: string}, identity: id}
services:
  b:
    tables:
      jobs: {key: id, columns: {stage: [a, b, c, d, e, f, g, done]}, initial: absent}
    operations:
      start:
        request: {fields: {id: string}, identity: id}
        steps:
          transaction:
            - {insert: jobs, key: input.id, values: {stage: a}, on_conflict: ignore, as: won}
            - {if: won, then: {publish: fees, outbox: o, values: {id: fresh()}}}
      run:
        poll: {table: jobs, identity: stage}
        steps:
          - match: input.stage
            cases:
              a: {let: {next: b}}
              b: {let: {next: c}}
              c: {let: {next: d}}
              d: {let: {next: e}}
              e: {let: {next: f}}
              f: {let: {next: g}}
              g: {let: {next: done}}
              done: [{delete: jobs, key: input.id}, {return: ok}]
          - {update: jobs, key: input.id, where: row.stage == input.stage, set: {stage: next}}
