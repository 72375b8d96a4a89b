# Members of a result that two calls share

All labels are model-labelled.

## The problem

Every engine gave each applied call new values, and proofs listed that as `distinct-results`. It is true of a charge's `id` and false of its `customer`.
An inbox under either has the same steps, so no analysis can separate them. Two such designs were known to be proven. Writing variants found six more:
the value behind a gateway, as the identity of a message, as a stored provider key, as the key of a row that the handler creates and then updates, in a flow,
and as the answer of a `read_only` directory for the input's own identity. All eight are in `tests/bugs/lost_work/shared_result_member`.

## The declaration

`unique_results: [id]` on the external. It is trusted, and adding a member is a weakening. `results: {id: unique}` would have reused the types of fields, but
it promises that `int` or `optional` mean something there too, and no engine types a result. A mark on the step was rejected because the fact belongs to the provider, and
many steps call one provider.

## Options for an undeclared member

| Option | Result |
|---|---|
| Ask wherever it is part of a key | Not built. A bonus that is keyed by the card, or a row that is created once for a customer, is correct with a shared value, and could then only be proven by a false declaration. |
| Let the engines repeat values, as for `read_only` | Not built. They treat all members of a result alike, so `id` would collide beside `customer`. An omitted declaration would also turn a proof into a disproof, and the inbox under a directory shows that the search alone excuses the loss: its run without faults drops the same work. |
| Check a variant with the member as an input field | Not built. A poller or a continuation can have no further field, and two calls with one key would get different values, which no provider does. |
| **Check a variant with the member as a literal** | All calls then return one value, which is a real behavior of the target. It works for pollers and for several services, and adds no state. |

With two inputs, a value is either distinct, which the ordinary check covers, or equal, which the variant covers. Each member is tried alone and then all together. Other
subsets of three or more members, and three inputs of which exactly two share a value, are not tried.

The variant replaces the narrower one for a member under which the operation inserts nothing. A callee's values are classified one by one, which also closes the limit of
[results behind a gateway](bug-result-behind-gateway.md): a stored value beside a generated one.

## Cost

Of 192 labelled models that use a member of a result, two proofs needed the declaration, both rightly: a capture keyed by the authorization's `id`, and a plain insert under a payment's `id`.
The examples need none. A generated company with flows (seed 7, scale 0.12, 1,069 obligations) gets no question. A slice in which no such member identifies anything has no variant.

## Two of three inputs

That limit was a wrong proof. A flow with `inputs: 3` that fails only for three orders of exactly two customers held with three customers and with one. With over two inputs, a further variant
now gives each applied outcome an alias, and uses the outcome as the member. A repeat keeps it, and two values with the distinct ones cover every partition of three calls. Four calls with
three values are still not tried. The test is `two_of_three_inputs_bug.yaml`; no correct test model lost its proof.
