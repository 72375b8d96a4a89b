# The credit finds no debit, and leaves no row. The debit that timed out then arrives.
# expect checkout.pay/recoverability: unknown
services:
  checkout:
    tables:
      decisions:
        key: [order_id]
        columns: {is_paid: bool}
        initial: absent
        bookkeeping: true
    operations:
      pay:
        request:
          fields: {order_id: string, wallet_id: string}
          identity: [order_id]
        steps:
        - call: wallet.debit
          values: {order_id: input.order_id, wallet_id: input.wallet_id}
          as: debit
          on_timeout: []
          reconciles: true
        - insert: decisions
          key: input.order_id
          values: {is_paid: debit.outcome == ok}
          on_conflict: ignore
        - {read: decisions, key: input.order_id, as: decision}
        - if: decision.is_paid
          then: {return: ok}
        - call: wallet.credit
          values: {order_id: input.order_id, wallet_id: input.wallet_id}
          compensates: debit
        - {return: failed, rejected: true}
  wallet:
    tables:
      wallets:
        key: [wallet_id]
        columns: {balance: int}
        initial: present
      debits:
        key: [order_id]
        columns:
          status: [debited, cancelled]
        initial: absent
        bookkeeping: true
    operations:
      debit:
        request:
          fields: {order_id: string, wallet_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - insert: debits
            key: input.order_id
            values: {status: debited}
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: wallets
            key: input.wallet_id
            set: {balance: row.balance - 1}
      credit:
        request:
          fields: {order_id: string, wallet_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - update: debits
            key: input.order_id
            where: row.status == debited
            set: {status: cancelled}
            as: is_new
          - if: is_new
            then:
              update: wallets
              key: input.wallet_id
              set: {balance: row.balance + 1}
runtime:
  operations:
    checkout.pay: {routing: round_robin}
    wallet.debit: {routing: round_robin}
    wallet.credit: {routing: round_robin, early_inputs: excluded}
