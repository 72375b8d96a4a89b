openapi: 3.1.0
info: {title: Billing, version: 1.0.0}
paths:
  /redemptions:
    post:
      operationId: redeem
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [request_id, customer_id, points]
              properties:
                request_id: {type: string}
                customer_id: {type: string}
                points: {type: integer}
      responses:
        '200': {description: The points are redeemed.}
        '422': {description: The account has too few points.}
