# After a timeout, a facade credits a debit that never ran.
# expect shop.pay/recoverability: not_proven
services:
  shop:
    tables:
      decisions:
        key: [order_id]
        columns: {is_paid: bool}
        initial: absent
        bookkeeping: true
    operations:
      pay:
        request:
          fields:
            order_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [order_id]
        steps:
        - call: wallet.debit
          on_timeout: []
          reconciles: true
          as: debit
          values: {order_id: input.order_id, account_id: input.account_id, amount: input.amount}
        - insert: decisions
          values: {is_paid: debit.outcome == ok}
          on_conflict: ignore
          key: [input.order_id]
        - read: decisions
          as: found
          key: [input.order_id]
        - if: found.is_paid
          then:
          - {return: ok}
        - call: support.refund
          compensates: debit
          values: {order_id: input.order_id, account_id: input.account_id, amount: input.amount}
        - {return: refused, rejected: true}
  support:
    operations:
      refund:
        request:
          fields:
            order_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [order_id]
        steps:
        - call: wallet.credit
          values: {order_id: input.order_id, account_id: input.account_id, amount: input.amount}
  wallet:
    tables:
      seen:
        key: [order_id]
        initial: absent
        bookkeeping: true
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
      credits:
        key: [order_id]
        initial: absent
        bookkeeping: true
    operations:
      debit:
        request:
          fields:
            order_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [order_id]
        steps:
        - transaction:
          - insert: seen
            on_conflict: ignore
            as: is_first
            key: [input.order_id]
          - if: is_first
            then:
            - update: accounts
              set: {balance: row.balance - input.amount}
              key: [input.account_id]
      credit:
        request:
          fields:
            order_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [order_id]
        steps:
        - transaction:
          - insert: credits
            on_conflict: ignore
            as: is_first
            key: [input.order_id]
          - if: is_first
            then:
            - update: accounts
              set: {balance: row.balance + input.amount}
              key: [input.account_id]
runtime:
  operations:
    shop.pay: {routing: round_robin}
    support.refund: {routing: round_robin}
    wallet.debit: {routing: round_robin}
    wallet.credit: {routing: round_robin}
