# expect billing.bill/idempotency: proven
# Exclusive branches bind one name to rows of two tables.
topics:
  commands:
    fields: {command_id: string}
    identity: command_id
    messages: {bill_order: {order_id: string}, bill_trip: {trip_id: string}}
  charges: {fields: {command_id: string, amount: int}, identity: command_id}
services:
  billing:
    tables:
      orders: {key: order_id, columns: {total: int}, initial: present}
      trips: {key: trip_id, columns: {fare: int}, initial: present}
    operations:
      bill:
        subscribe: commands
        steps:
          - match: input.message
            cases:
              bill_order:
                - {read: orders, key: input.order_id, as: found}
                - {publish: charges, values: {command_id: input.command_id, amount: found.total}}
              bill_trip:
                - {read: trips, key: input.trip_id, as: found}
                - {publish: charges, values: {command_id: input.command_id, amount: found.fare}}
runtime:
  operations:
    billing.bill: {delivery: at_least_once}
