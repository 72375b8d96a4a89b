# expect billing.settle/recoverability: proven
# `exists` sees a prefix read and a lookup, which have different members.
externals:
  psp: {idempotency: by_key, once_per: step, outcomes: [ok, declined], failed_outcomes: declined}
services:
  billing:
    tables:
      lines: {key: [order_id, line_id], columns: {amount: int}}
      orders: {key: order_id, columns: {status: [new, paid, empty]}, initial: present}
    operations:
      settle:
        request: {fields: {order_id: string, is_prepaid: bool}, identity: order_id}
        steps:
          - if: input.is_prepaid
            then:
              - {read: lines, prefix: input.order_id, as: result}
              - {if: result.count == 0, then: {update: orders, key: input.order_id, set: {status: empty}}}
            else:
              - {lookup: psp, key: input.order_id, as: result}
              - {if: result.outcome == ok, then: {update: orders, key: input.order_id, set: {status: paid}}}
          - {if: exists(result), then: {return: found}}
