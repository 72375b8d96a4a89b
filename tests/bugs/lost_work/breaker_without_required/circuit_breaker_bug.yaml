# One event is abandoned and opens the breaker. The next is acknowledged without its call and without a mark.
# expect hooks.deliver/recoverability: not_proven
topics:
  events:
    fields: {event_id: string, endpoint_id: string}
    identity: [event_id]
externals:
  endpoint: {idempotency: by_key, transient_outcomes: unavailable}
services:
  hooks:
    tables:
      breakers:
        key: [endpoint_id]
        columns:
          state: [closed, open]
        initial: {state: closed}
        bookkeeping: true
    operations:
      deliver:
        subscribe: events
        steps:
        - {read: breakers, key: input.endpoint_id, as: breaker}
        - if: breaker.state == closed
          then:
          - {call: endpoint, key: input.event_id, as: reply}
          - if: reply.outcome == unavailable
            then:
            - if: not expired()
              then: {fail: retry}
            - update: breakers
              key: input.endpoint_id
              set: {state: open}
            - {return: dead_letter, abandoned: true}
runtime:
  operations:
    hooks.deliver: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
