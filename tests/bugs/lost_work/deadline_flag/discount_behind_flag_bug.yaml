# The discount ends between two attempts, so the charge and the invoice differ.
# expect shop.pay/recoverability: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      invoices:
        key: order_id
        columns: {amount: int}
        initial: absent
    operations:
      pay:
        request:
          fields: {order_id: string, price: int, offer: int}
          identity: order_id
        steps:
        - if: expired()
          then:
          - let: {is_late: true}
        - if: is_late
          then:
          - let: {amount: input.price}
          else:
          - let: {amount: input.offer}
        - call: psp
          key: input.order_id
          values: {amount: amount}
        - insert: invoices
          key: input.order_id
          values: {amount: amount}
          on_conflict: ignore
