tables:
  ${name}_decisions: {key: ${key}, columns: {is_paid: bool}, initial: absent, bookkeeping: true}
operations:
  ${name}:
    request: {fields: {${key}: string}, identity: ${key}}
    steps:
      - {call: port_community, key: [${service}_${name}_hold, input.${key}], values: {action: hold}, as: space}
      - call: carrier_network
        key: [${service}_${name}_charge, input.${key}]
        on_timeout: []
        reconciles: true
        as: charge
      - {insert: ${name}_decisions, key: input.${key}, values: {is_paid: charge.outcome == ok}, on_conflict: ignore}
      - {read: ${name}_decisions, key: input.${key}, as: decision}
      - {if: decision.is_paid, then: [{return: ok}]}
      - {call: general_ledger, key: [${service}_${name}_void, input.${key}], compensates: charge}
      - call: port_community
        key: [${service}_${name}_release, input.${key}]
        values: {action: release}
        compensates: space
      - {return: payment_failed, rejected: true}
