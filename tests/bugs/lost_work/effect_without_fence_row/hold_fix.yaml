# `hold` commits its row before it calls the provider.
# expect orders.place/recoverability: proven
externals:
  provider: {idempotency: by_key}
services:
  orders:
    tables:
      decisions: {key: order, columns: {is_held: bool}, initial: absent, bookkeeping: true}
    operations:
      place:
        request: {fields: {order: string}, identity: order}
        steps:
          - {call: stock.hold, values: {order: input.order}, on_timeout: [], reconciles: true, as: hold}
          - {insert: decisions, key: input.order, values: {is_held: hold.outcome == ok}, on_conflict: ignore}
          - {read: decisions, key: input.order, as: decision}
          - {if: decision.is_held, then: {return: ok}}
          - {call: stock.release, values: {order: input.order}, compensates: hold}
          - {return: aborted, rejected: true}
  stock:
    tables:
      fence: {key: order, columns: {is_tried: bool}, initial: absent, bookkeeping: true}
    operations:
      hold:
        request: {fields: {order: string}, identity: order}
        steps:
          - {insert: fence, key: input.order, values: {is_tried: true}, on_conflict: ignore}
          - {read: fence, key: input.order, as: entry}
          - {if: entry.is_tried, then: {call: provider, key: [hold, input.order], values: {action: hold}}}
      release:
        request: {fields: {order: string}, identity: order}
        steps:
          - {insert: fence, key: input.order, values: {is_tried: false}, on_conflict: ignore}
          - {read: fence, key: input.order, as: entry}
          - {if: entry.is_tried, then: {call: provider, key: [release, input.order], values: {action: release}}}
runtime:
  operations:
    stock.hold: {late_calls: excluded}
    stock.release: {early_inputs: possible}
