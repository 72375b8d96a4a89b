# expect exit: 3
externals:
  ledger: {idempotency: by_key, once_per: step}
services:
  other:
    operations:
      debit:
        request: {fields: {id: string, account: string}, identity: id}
        requires: {serialization: {key: account}}
        steps: {lock: account, key: input.account, lifetime: session, steps: {call: ledger, key: [debit, input.id]}}
      ping: {request: {fields: {id: string}, identity: id}, steps: {return: ok}}
  wallet:
    operations:
      credit:
        request: {fields: {id: string, account: string}, identity: id}
        steps: {lock: account, key: input.account, lifetime: session, steps: {call: ledger, key: [credit, input.id]}}
runtime:
  services: {wallet: {connection_loss: excluded}, other: {connection_loss: excluded}}
  externals: {ledger: {late_calls: excluded}}
