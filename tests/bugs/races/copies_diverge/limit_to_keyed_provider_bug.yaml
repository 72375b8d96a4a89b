# Two changes of a card's limit reach the provider in either order, so it can keep the older one.
# expect issuer.sync/race_freedom: unknown
topics:
  limits: {fields: {event_id: string, card_id: string, limit: int}, identity: event_id}
externals:
  network: {idempotency: by_key, once_per: step}
services:
  cards:
    tables:
      cards: {key: card_id, columns: {limit: int}, initial: present}
      inbox: {key: event_id, bookkeeping: true}
    operations:
      set_limit:
        request: {fields: {event_id: string, card_id: string, limit: int}, identity: event_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: cards, key: input.card_id, set: {limit: input.limit}}
              - {publish: limits, outbox: events, values: {event_id: input.event_id, card_id: input.card_id, limit: input.limit}}
  issuer:
    operations:
      sync:
        subscribe: limits
        steps: {call: network, key: input.event_id, values: {event_id: input.event_id, card_id: input.card_id, limit: input.limit}}
runtime: {operations: {issuer.sync: {routing: round_robin, delivery: at_least_once}}}
