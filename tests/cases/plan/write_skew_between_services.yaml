# Each asks the other service first, and a closed customer gets a loan.
# expect loans.grant/race_freedom: unknown
# expect customers.close/race_freedom: unknown
services:
  customers:
    tables:
      customers: {key: customer_id, columns: {status: [active, closed]}, initial: present}
    operations:
      get:
        request: &customer {fields: {customer_id: string}, identity: customer_id}
        steps:
          - {read: customers, key: input.customer_id, as: customer}
          - {if: customer.status == closed, then: {return: closed}}
      close:
        request: *customer
        steps:
          - {call: loans.count, values: {customer_id: input.customer_id}, as: loans}
          - {if: loans.outcome == has_loans, then: {return: refused}}
          - {update: customers, key: input.customer_id, set: {status: closed}}
  loans:
    tables:
      loans: {key: [customer_id, loan_id], initial: absent}
    operations:
      count:
        request: *customer
        steps:
          - {read: loans, prefix: input.customer_id, as: loans}
          - {if: loans.count > 0, then: {return: has_loans}}
      grant:
        request: {fields: {customer_id: string, loan_id: string}, identity: loan_id}
        steps:
          - {call: customers.get, values: {customer_id: input.customer_id}, as: customer}
          - {if: customer.outcome == closed, then: {return: refused}}
          - {insert: loans, key: [input.customer_id, input.loan_id], on_conflict: ignore}
