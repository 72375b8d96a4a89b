# Two orders find one coupon unused, and both get its discount.
# expect mall.order/race_freedom: disproven
services:
  mall:
    tables:
      coupons: {key: coupon_id, columns: {is_used: bool}}
      orders: {key: order_id, columns: {coupon_id: string}}
    operations:
      order:
        request: {fields: {order_id: string, coupon_id: string}, identity: order_id}
        steps:
          - isolation: mysql_repeatable_read
            transaction:
              - {read: coupons, key: input.coupon_id, as: coupon}
              - {if: not exists(coupon) or coupon.is_used, then: {return: coupon_unavailable}}
              - {insert: orders, key: input.order_id, values: {coupon_id: input.coupon_id}}
              - {update: coupons, key: input.coupon_id, set: {is_used: true}}
runtime:
  operations:
    mall.order: {routing: round_robin}
