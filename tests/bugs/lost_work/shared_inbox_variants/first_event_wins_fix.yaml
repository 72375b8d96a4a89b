# An offer is either accepted or expires, and its row names the winner.
# expect shop.accept/recoverability: proven
topics:
  accepted: {fields: {offer_id: string}, identity: offer_id}
  expired: {fields: {offer_id: string}, identity: offer_id}
services:
  shop:
    tables:
      decisions: {key: offer_id, columns: {winner: [accept, expire]}, initial: absent, bookkeeping: true}
      orders: {key: offer_id, initial: absent}
      lapses: {key: offer_id, initial: absent}
    operations:
      accept:
        subscribe: accepted
        steps:
          - transaction:
              - {insert: decisions, key: input.offer_id, values: {winner: accept}, on_conflict: ignore, as: has_won}
              - {if: has_won, then: {insert: orders, key: input.offer_id}}
      expire:
        subscribe: expired
        steps:
          - transaction:
              - {insert: decisions, key: input.offer_id, values: {winner: expire}, on_conflict: ignore, as: has_won}
              - {if: has_won, then: {insert: lapses, key: input.offer_id}}
runtime:
  operations:
    shop.accept: {delivery: at_least_once, early_inputs: excluded}
    shop.expire: {delivery: at_least_once, early_inputs: excluded}
