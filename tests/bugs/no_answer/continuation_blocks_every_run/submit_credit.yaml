# expect insurance_scheduler.submit_credit/idempotency: not_disproven
# Narrow handlers of a generated company, which add to one balance, so their order does not matter.
topics:
  booking_created:
    fields: {event_id: string, booking_id: string, amount: int, is_express: bool}
    identity: event_id
  booking_status_changed_3:
    fields: {event_id: string, booking_id: string, amount: int}
    identity: event_id
  order_cancelled:
    fields: {event_id: string, order_id: string, version: sequence, amount: int}
    identity: event_id
  container_held_2:
    fields: {event_id: string, container_id: string, version: sequence}
    identity: event_id
  shipment_status_changed:
    fields: {event_id: string, shipment_id: string, version: sequence, amount: int}
    identity: event_id
  trailer_delayed:
    fields: {event_id: string, trailer_id: string, reference: string}
    identity: event_id
externals:
  psp:
    idempotency: by_key
    outcomes: [ok, declined]
  air_notifier_register_credit_3: {idempotency: by_key}
services:
  insurance_scheduler:
    tables:
      submit_credit_2_entries_3:
        initial: absent
        key: id
        columns: {amount: int}
        unique: false
      submit_credit_2_receipts_4: {initial: absent, key: message_id, unique: false}
      record_credit_notes_7: {initial: absent, key: id}
      submit_credit_items_6:
        initial: absent
        key: id
        columns: {parent_id: string}
      submit_credit_2_inbox_9: {initial: absent, key: message_id, bookkeeping: true}
      submit_credit_quotas_5:
        initial: {used: 39}
        key: id
        columns: {used: int}
      record_credit_totals_2:
        initial: absent
        key: id
        columns: {total: int}
      submit_credit_inbox_2: {initial: absent, key: message_id, bookkeeping: true}
      record_credit_items_4:
        initial: absent
        key: id
        columns: {parent_id: string}
      credit_records:
        key: id
        columns: {revision: int, balance: int, version: int, item_count: int}
        initial: present
      submit_credit_2_totals_2:
        initial: absent
        key: id
        columns: {total: int}
      submit_credit_2_holds_7: {initial: present, key: id}
    operations:
      submit_credit:
        request:
          fields: {request_id: string, order_id: string}
          identity: request_id
        steps:
        - lock: credit
          key: input.order_id
          lifetime: session
          steps:
          - transaction:
            - {insert: submit_credit_inbox_2, key: input.request_id, on_conflict: ignore, as: is_new_1}
            - if: is_new_1
              then:
              - publish: shipment_status_changed
                outbox: events
                values: {event_id: input.request_id, shipment_id: input.order_id, version: 1, amount: 1}
          - isolation: serializable
            transaction:
            - insert: submit_credit_items_6
              key: input.request_id
              values: {parent_id: input.order_id}
              on_conflict: ignore
              as: is_new_3
            - if: is_new_3
              then:
              - update: credit_records
                key: input.order_id
                set: {balance: row.balance + 1}
              - update: submit_credit_quotas_5
                key: input.order_id
                set: {used: row.used + 1}
              - {read: submit_credit_quotas_5, key: input.order_id, as: usage_4}
              - if: usage_4.used >= 41
                then:
                - publish: trailer_delayed
                  outbox: events
                  values: {event_id: input.request_id, trailer_id: input.order_id, reference: unspecified}
          - {call: air_notifier_register_credit_3, retry: true, key: input.request_id}
          - publish: order_cancelled
            values: {event_id: input.request_id, order_id: input.order_id, version: 1, amount: 1}
          on_busy:
          - {fail: busy}
        requires:
          idempotency: true
          result_replay: true
          serialization: {key: order_id}
      record_credit:
        subscribe: shipment_status_changed
        steps:
        - lock: credit
          key: input.shipment_id
          lifetime: session
          steps:
          - isolation: snapshot
            transaction:
            - insert: record_credit_items_4
              key: input.event_id
              values: {parent_id: input.shipment_id}
              on_conflict: ignore
              as: is_new_1
            - if: is_new_1
              then:
              - insert: record_credit_totals_2
                key: input.shipment_id
                values: {total: 1}
                on_conflict: update
                set: {total: row.total + 1}
              - {read: credit_records, key: input.shipment_id, for_update: true, as: current_3}
              - update: credit_records
                key: input.shipment_id
                set: {balance: current_3.balance + input.amount}
              - publish: shipment_status_changed
                outbox: events
                values: {event_id: input.event_id, shipment_id: input.shipment_id, version: input.version, amount: input.amount}
          - call: psp
            key: [record_credit_5, input.event_id]
            as: reply_6
          - if: reply_6.outcome != ok
            then:
            - {insert: record_credit_notes_7, key: input.event_id, on_conflict: ignore}
            - {return: declined}
          - transaction:
            - update: credit_records
              key: input.shipment_id
              where: row.version < input.version
              set: {version: input.version}
              as: is_new_8
            - if: is_new_8
              then:
              - update: credit_records
                key: input.shipment_id
                set: {balance: row.balance + input.amount}
              - publish: booking_status_changed_3
                outbox: events
                values: {event_id: input.event_id, booking_id: input.shipment_id, amount: input.amount}
          - publish: booking_created
            values: {event_id: input.event_id, booking_id: input.shipment_id, amount: input.amount, is_express: false}
        requires:
          idempotency: true
          serialization: {key: shipment_id}
      submit_credit_2:
        subscribe: shipment_status_changed
        steps:
        - lock: credit
          key: input.shipment_id
          lifetime: session
          steps:
          - isolation: read_committed
            transaction:
            - {read: submit_credit_2_receipts_4, key: input.event_id, as: receipt_5}
            - if: not exists(receipt_5)
              then:
              - insert: submit_credit_2_totals_2
                key: input.shipment_id
                values: {total: 1}
                on_conflict: update
                set: {total: row.total + 1}
              - insert: submit_credit_2_entries_3
                key: input.shipment_id
                values: {amount: input.amount}
              - publish: container_held_2
                outbox: events
                values: {event_id: input.event_id, container_id: input.shipment_id, version: input.version}
              - {insert: submit_credit_2_receipts_4, key: input.event_id}
          - transaction:
            - {insert: submit_credit_2_inbox_9, key: input.event_id, on_conflict: ignore, as: is_new_6}
            - if: is_new_6
              then:
              - update: credit_records
                key: input.shipment_id
                set: {item_count: row.item_count - input.amount}
              - {delete: submit_credit_2_holds_7, key: input.shipment_id}
              - {read: credit_records, key: input.shipment_id, for_update: true, as: current_8}
              - update: credit_records
                key: input.shipment_id
                set: {balance: current_8.balance + input.amount}
        requires:
          idempotency: true
          serialization:
            key: shipment_id
            with: [record_credit]
          ordering: {key: shipment_id}
          recoverability: guaranteed
runtime:
  operations:
    insurance_scheduler.submit_credit: {delivery: at_least_once}
    insurance_scheduler.record_credit: {delivery: at_least_once}
    insurance_scheduler.submit_credit_2: {delivery: at_least_once}
