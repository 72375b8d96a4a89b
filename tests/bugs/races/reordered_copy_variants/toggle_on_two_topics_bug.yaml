# Suspension and resumption travel on two topics.
# expect access.on_enabled/race_freedom: not_proven
topics:
  enabled:
    fields: {event_id: string, account_id: string}
    identity: [event_id]
  disabled:
    fields: {event_id: string, account_id: string}
    identity: [event_id]
services:
  shop:
    tables:
      requests:
        key: [kind, request_id]
        initial: absent
        bookkeeping: true
      members:
        key: [account_id]
        columns: {is_active: bool}
        initial: present
    operations:
      set_enabled:
        request:
          fields: {request_id: string, account_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - insert: requests
            on_conflict: ignore
            key: [enabled, input.request_id]
            as: is_first
          - if: is_first
            then:
            - update: members
              set: {is_active: true}
              key: [input.account_id]
            - publish: enabled
              values: {event_id: input.request_id, account_id: input.account_id}
              outbox: events
      set_disabled:
        request:
          fields: {request_id: string, account_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - insert: requests
            on_conflict: ignore
            key: [disabled, input.request_id]
            as: is_first
          - if: is_first
            then:
            - update: members
              set: {is_active: false}
              key: [input.account_id]
            - publish: disabled
              values: {event_id: input.request_id, account_id: input.account_id}
              outbox: events
  access:
    tables:
      requests:
        key: [kind, request_id]
        initial: absent
        bookkeeping: true
      members:
        key: [account_id]
        columns: {is_active: bool}
        initial: present
    operations:
      on_enabled:
        subscribe: enabled
        steps:
        - transaction:
          - insert: requests
            on_conflict: ignore
            key: [enabled, input.event_id]
            as: is_first
          - if: is_first
            then:
            - update: members
              set: {is_active: true}
              key: [input.account_id]
      on_disabled:
        subscribe: disabled
        steps:
        - transaction:
          - insert: requests
            on_conflict: ignore
            key: [disabled, input.event_id]
            as: is_first
          - if: is_first
            then:
            - update: members
              set: {is_active: false}
              key: [input.account_id]
runtime:
  operations:
    shop.set_enabled: {routing: round_robin}
    access.on_enabled: {routing: round_robin, delivery: at_least_once}
    shop.set_disabled: {routing: round_robin}
    access.on_disabled: {routing: round_robin, delivery: at_least_once}
