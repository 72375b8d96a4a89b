# The correct twin of reply_inserts_approval_bug.yaml.
# expect docs.edit/race_freedom: proven
topics:
  reviews: {fields: {review_id: string, doc_id: string, text: string}, identity: [review_id]}
  approved: {fields: {review_id: string, doc_id: string, text: string}, identity: [review_id]}
services:
  docs:
    tables:
      documents: {key: [doc_id], columns: {text: string}, initial: present}
      approvals: {key: [doc_id], initial: absent}
      inbox: {key: [review_id], bookkeeping: true, initial: absent}
      results: {key: [review_id], bookkeeping: true, initial: absent}
    operations:
      edit:
        request: {fields: {review_id: string, doc_id: string, text: string}, identity: [review_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.review_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: documents, key: input.doc_id, set: {text: input.text}}
          - {delete: approvals, key: input.doc_id, bookkeeping: true}
          - {publish: reviews, outbox: events, values: {review_id: input.review_id, doc_id: input.doc_id, text: input.text}}
      on_approved:
        subscribe: approved
        steps:
        - transaction:
          - {insert: results, key: input.review_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {read: documents, key: input.doc_id, as: document, for_update: true}
          - {if: document.text != input.text, then: [{return: ok}]}
          - {insert: approvals, key: input.doc_id, on_conflict: ignore}
  moderation:
    operations:
      review:
        subscribe: reviews
        steps:
        - {publish: approved, values: {review_id: input.review_id, doc_id: input.doc_id, text: input.text}}
runtime:
  operations:
    docs.edit: {routing: round_robin}
    docs.on_approved: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    moderation.review: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
