OrderReference:
  type: object
  required: [order_id]
  properties:
    order_id: {type: string}
Order:
  allOf:
    - $ref: '#/OrderReference'
    - required: [customer_id, amount]
      properties:
        customer_id: {type: string}
        amount: {type: integer}
