# From a generated company: a direct publish before the commit, to two subscribers of other columns of its rows.
# expect hazmat_workflow.credit_quote/idempotency: proven
topics:
  quote_exceptions:
    fields:
      event_id: string
      quote_id: string
      lane: string
      mode: [road, rail]
    identity: event_id
  quote_milestones:
    fields: {event_id: string, quote_id: string, customer_id: string, lane: string}
    identity: event_id
externals:
  document_archive: {idempotency: by_key, on_mismatch: fail}
  port_community: {idempotency: by_key, on_duplicate: conflict, on_mismatch: fail}
services:
  air_audit:
    operations:
      forward_quote:
        request:
          fields: {request_id: string, quote_id: string, lane: string}
          identity: request_id
        steps:
        - call: document_archive
          key: [air_audit, input.request_id]
        - if: input.lane == closed
          then: {return: declined}
  hazmat_workflow:
    tables:
      relabel_quote_inbox: {key: message_id, initial: absent, bookkeeping: true}
      quote_records:
        key: quote_id
        columns:
          status: [offered, signed, archived]
          price: int
          lane: string
        initial: present
      quote_history:
        key: quote_id
        columns: {entry_type: string, note: string}
        unique: false
        initial: absent
      quote_audit_log:
        key: entry_id
        columns: {action: string}
        initial: absent
        bookkeeping: true
      quote_totals:
        key: group_id
        columns: {total: int}
      credit_quote_inbox: {key: message_id, initial: absent, bookkeeping: true}
    operations:
      relabel_quote:
        subscribe: quote_exceptions
        steps:
        - if: input.mode != rail
          then:
          - {return: ok}
        - lock: quote
          key: input.quote_id
          lifetime: session
          on_busy:
          - {fail: busy}
          steps:
          - call: document_archive
            key: [hazmat_workflow, relabel_quote, input.event_id]
            values: {quote_id: input.quote_id}
          - call: port_community
            key: [hazmat_workflow, relabel_quote, input.event_id]
            values: {quote_id: input.quote_id}
          - transaction:
            - {insert: relabel_quote_inbox, key: input.event_id, on_conflict: ignore, as: is_new}
            - if: is_new
              then:
              - {read: quote_records, key: input.quote_id, as: current}
              - if: current.status != archived
                then:
                - update: quote_records
                  key: input.quote_id
                  set: {lane: input.lane}
                - insert: quote_history
                  key: input.quote_id
                  values: {entry_type: relabel_quote}
                - insert: quote_audit_log
                  key: fresh()
                  values: {action: relabel_quote}
      approve_quote:
        subscribe: quote_exceptions
        steps:
        - lock: quote
          key: input.quote_id
          lifetime: session
          steps:
          - call: air_audit.forward_quote
            values: {request_id: input.event_id, quote_id: input.quote_id, lane: input.lane}
            as: air_audit_forward_quote_reply
          - if: air_audit_forward_quote_reply.outcome != ok
            then:
            - {return: declined}
          - transaction:
            - {read: quote_records, key: input.quote_id, as: current}
            - if: current.status == offered
              then:
              - update: quote_records
                key: input.quote_id
                set: {status: signed}
              - insert: quote_audit_log
                key: fresh()
                values: {action: approve_quote}
              - insert: quote_totals
                key: overall
                values: {total: 1}
                on_conflict: update
                set: {total: row.total + 1}
      credit_quote:
        subscribe: quote_milestones
        steps:
        - lock: quote
          key: input.quote_id
          lifetime: session
          on_busy:
          - {fail: busy}
          steps:
          - publish: quote_exceptions
            values: {event_id: input.event_id, quote_id: input.quote_id, lane: input.lane, mode: rail}
          - transaction:
            - {insert: credit_quote_inbox, key: input.event_id, on_conflict: ignore, as: is_new}
            - if: is_new
              then:
              - {read: quote_records, key: input.quote_id, as: current}
              - update: quote_records
                key: input.quote_id
                set: {price: current.price + 1}
              - insert: quote_history
                key: input.quote_id
                values: {entry_type: credit_quote, note: input.lane}
runtime:
  topics:
    quote_exceptions: {ordering: none, publish_order: none}
    quote_milestones:
      ordering: {key: quote_id}
  operations:
    hazmat_workflow.relabel_quote: {delivery: at_least_once, pool: hazmat_workflow_consumers, routing: round_robin, after_failure: requeue,
      early_inputs: excluded}
    hazmat_workflow.approve_quote: {delivery: at_least_once, pool: hazmat_workflow_consumers, routing: round_robin, after_failure: block,
      early_inputs: excluded}
    hazmat_workflow.credit_quote:
      delivery: at_least_once
      pool: hazmat_workflow_consumers
      routing: {key: quote_id}
      after_failure: block
      early_inputs: possible
  pools:
    hazmat_workflow_consumers: {concurrency: 4, handoff: overlapping}
  services:
    hazmat_workflow: {lock_wait: unbounded, connection_loss: excluded}
