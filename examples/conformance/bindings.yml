services:
  billing:
    operations:
      redeem: POST /redemptions
    outboxes:
      events: {table: outbox, topic_column: topic}
calls:
  psp:
    match: POST */charges
    outcomes: {200: ok, 402: declined}
