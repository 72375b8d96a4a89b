# The two tables have identifiers that never coincide.
# expect billing.charge/recoverability: proven
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  billing:
    tables:
      charges: {key: id, columns: {id: {namespace: charges}, is_sent: bool}}
    operations:
      charge:
        poll: {table: charges, where: not row.is_sent}
        steps:
          - {call: psp, key: input.id, values: {action: charge}}
          - {update: charges, key: input.id, set: {is_sent: true}}
  returns:
    tables:
      refunds: {key: id, columns: {id: {namespace: refunds}, is_sent: bool}}
    operations:
      refund:
        poll: {table: refunds, where: not row.is_sent}
        steps:
          - {call: psp, key: input.id, values: {action: refund}}
          - {update: refunds, key: input.id, set: {is_sent: true}}
