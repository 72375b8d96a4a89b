externals: {psp: {idempotency: by_key}}
services:
  billing:
    tables:
      subs: {key: id, columns: {period: int, due: bool, tries: int, status: [new, done, dead]}}
    operations:
      renew:
        poll: {table: subs, where: row.due, identity: period, abandoned: row.status == dead}
        steps:
          - {call: psp, key: [input.id, input.period], required: true}
          - {update: subs, key: input.id, where: row.period == input.period, set: {due: false}, bookkeeping: true}
      tick:
        request: {fields: {id: string, period: int}, identity: [id, period]}
        steps: {update: subs, key: input.id, where: not row.due and row.period < input.period, set: {due: true, period: input.period}}
