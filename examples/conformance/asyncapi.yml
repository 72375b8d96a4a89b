asyncapi: 3.0.0
info: {title: Billing, version: 1.0.0}
channels:
  orders:
    address: orders
    messages:
      order: {payload: {$ref: 'schemas.yml#/Order'}}
  cancellations:
    address: cancellations
    messages:
      cancellation: {payload: {$ref: 'schemas.yml#/OrderReference'}}
  payments:
    address: payments
    messages:
      payment: {payload: {$ref: 'schemas.yml#/OrderReference'}}
  refunds:
    address: refunds
    messages:
      refund: {payload: {$ref: 'schemas.yml#/OrderReference'}}
operations:
  charge: {action: receive, channel: {$ref: '#/channels/orders'}}
  cancel: {action: receive, channel: {$ref: '#/channels/cancellations'}}
  announcePayment: {action: send, channel: {$ref: '#/channels/payments'}}
  requestRefund: {action: send, channel: {$ref: '#/channels/refunds'}}
