# A literal separates the keys of the two tables.
# expect billing.charge/recoverability: proven
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  billing:
    tables:
      charges: {key: id, columns: {is_sent: bool}}
      refunds: {key: id, columns: {is_sent: bool}}
    operations:
      charge:
        poll: {table: charges, where: not row.is_sent}
        steps:
          - {call: psp, key: [charge, input.id], values: {action: charge}}
          - {update: charges, key: input.id, set: {is_sent: true}}
      refund:
        poll: {table: refunds, where: not row.is_sent}
        steps:
          - {call: psp, key: [refund, input.id], values: {action: refund}}
          - {update: refunds, key: input.id, set: {is_sent: true}}
