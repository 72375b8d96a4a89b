# A callee's retry returns 0, and its caller stores that.
# expect shop.pay/recoverability: not_proven
services:
  wallet:
    tables:
      wallets: {key: wallet_id, columns: {balance: int}, initial: present}
    operations:
      drain:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - {read: wallets, key: input.wallet_id, as: wallet}
          - {delete: wallets, key: input.wallet_id}
          - {return: ok, values: {amount: wallet.balance}}
  gateway:
    operations:
      drain:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - {call: wallet.drain, values: {wallet_id: input.wallet_id}, as: drained}
          - {return: ok, values: {amount: drained.amount}}
  shop:
    tables:
      credits: {key: wallet_id, columns: {amount: {optional: int}}, initial: absent}
    operations:
      pay:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - {call: gateway.drain, values: {wallet_id: input.wallet_id}, as: drained}
          - {insert: credits, key: input.wallet_id, values: {amount: drained.amount}, on_conflict: ignore}
