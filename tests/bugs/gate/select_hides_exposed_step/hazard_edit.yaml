# expect exit: 3
topics:
  orders: {fields: {id: string, account: string}, identity: id}
  used: {fields: {account: string}, identity: account}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: {publish: used, values: {account: input.account}}}
  statistics:
    tables:
      inbox: {key: account, bookkeeping: true}
      counts: {key: account, columns: {n: int}, initial: present}
    operations:
      count:
        subscribe: used
        steps: {transaction: [{insert: inbox, key: input.account, on_conflict: ignore, as: first}, {if: first, then: {update: counts, key: input.account, set: {n: row.n + 1}}}]}
  billing:
    tables:
      inbox: {key: account, bookkeeping: true}
      fees: {key: account, columns: {n: int}, initial: present}
    operations:
      debit:
        subscribe: used
        steps: {transaction: [{insert: inbox, key: input.account, on_conflict: ignore, as: first}, {if: first, then: {update: fees, key: input.account, set: {n: row.n + 1}}}]}
---
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    statistics.count: {delivery: at_least_once}
    billing.debit: {delivery: at_least_once}
