# An `overwrite` external stores no failed outcome, so a retry can succeed.
# expect shop.first/result_replay: disproven
externals:
  bank:
    idempotency: overwrite
    outcomes: [ok, declined]
    failed_outcomes: [declined]
services:
  shop:
    operations:
      first:
        request:
          fields: {id: string}
          identity: id
        steps:
        - call: bank
          key: [input.id]
          as: reply
        - if: reply.outcome == declined
          then:
          - {return: declined}
        requires:
          result_replay: {}
