# Two subscribers store the last event in the row, and skip that event.
# expect shop.ship/recoverability: not_proven
topics:
  orders: {fields: {event_id: string, order_id: string}, identity: event_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {last_event: string, invoice: string, parcel: string}, initial: present}
    operations:
      invoice:
        subscribe: orders
        steps: {update: orders, key: input.order_id, where: row.last_event != input.event_id, set: {last_event: input.event_id, invoice: fresh()}}
      ship:
        subscribe: orders
        steps: {update: orders, key: input.order_id, where: row.last_event != input.event_id, set: {last_event: input.event_id, parcel: fresh()}}
runtime:
  operations:
    shop.invoice: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
