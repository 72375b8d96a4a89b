# A request with an action reopens a closed ticket, which is credited again.
# expect psp/once_per: not_proven
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  desk:
    tables:
      tickets: {key: order_id, columns: {status: [open, closed]}, initial: absent}
      requests: {key: request_id, columns: {is_due: bool}, initial: absent}
    operations:
      act:
        request: {fields: {request_id: string, order_id: string, action: [create, close, reopen]}, identity: request_id}
        steps:
          - transaction:
              - {insert: requests, key: input.request_id, values: {is_due: false}, on_conflict: ignore, as: is_new}
              - {if: is_new and input.action == create, then: {insert: tickets, key: input.order_id, values: {status: open}, on_conflict: ignore}}
              - {if: is_new and input.action == reopen, then: {update: tickets, key: input.order_id, where: row.status == closed, set: {status: open}}}
              - if: is_new and input.action == close
                then:
                  - {update: tickets, key: input.order_id, where: row.status == open, set: {status: closed}, as: is_closed}
                  - {if: is_closed, then: {update: requests, key: input.request_id, set: {is_due: true}}}
          - {read: requests, key: input.request_id, as: found}
          - {if: found.is_due, then: {call: psp, key: input.request_id}}
