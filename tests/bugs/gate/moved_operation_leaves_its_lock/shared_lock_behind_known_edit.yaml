# expect exit: 1
externals:
  get_balance: {idempotency: read_only}
  put_balance: {idempotency: overwrite}
services:
  payments:
    operations:
      debit:
        request: {fields: {id: string, account: string}, identity: id}
        steps: {lock: account, key: input.account, lifetime: session, steps: [{call: get_balance, key: input.account, as: b}, {call: put_balance, key: input.account, values: {v: b.debited}}]}
      ping: {request: {fields: {id: string}, identity: id}, steps: {return: ok}}
  wallet:
    operations:
      credit:
        request: {fields: {id: string, account: string}, identity: id}
        steps: {lock: account, key: input.account, lifetime: session, steps: [{call: get_balance, key: input.account, as: b}, {call: put_balance, key: input.account, values: {v: b.credited}}]}
runtime:
  externals: {put_balance: {late_calls: excluded}}
  services: {payments: {connection_loss: excluded}, wallet: {connection_loss: excluded}}
