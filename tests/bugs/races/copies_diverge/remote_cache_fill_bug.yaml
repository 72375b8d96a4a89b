# A cache is filled with a provider's old rate after the event that invalidated it.
# expect quotes.quote/race_freedom: not_proven
topics:
  changed:
    fields: {event_id: string, lane_id: string}
    identity: [event_id]
externals:
  rates: {idempotency: read_only}
services:
  quotes:
    tables:
      cache:
        key: [lane_id]
        columns: {rate: string}
        initial: absent
      seen:
        key: [event_id]
        initial: absent
        bookkeeping: true
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      quote:
        request:
          fields: {request_id: string, lane_id: string}
          identity: [request_id]
        steps:
        - call: rates
          values: {lane: input.lane_id}
          as: answer
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - insert: cache
            key: input.lane_id
            values: {rate: answer.rate}
            on_conflict: ignore
      invalidate:
        subscribe: changed
        steps:
        - transaction:
          - {insert: seen, key: input.event_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then: {delete: cache, key: input.lane_id}
runtime:
  operations:
    quotes.quote: {routing: round_robin}
    quotes.invalidate: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
