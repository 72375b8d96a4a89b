# Derived identifiers

## The problem

`derive(NAME, ...)` is a string that equals another exactly if the names and the arguments are equal. No engine has a function
symbol. Users wrote a `bookkeeping` call of a `by_key` external for it, and two services that derived one identifier were then unknown.

## Options

| Option | Result |
|---|---|
| An external that stores the value | Wrongly unknown in the prototype: its keys collide between services. |
| A tuple in the sender only; the receiver keeps one field | Not built. The identity of a topic must be one thing for both, and a composed search passes real values. |
| A tuple that flows forward, with plain values padded | Not built. A client that sends the identifier back could never name the row, so each step behind that read would be proven vacuously. |
| Unify all slots that meet, and give each class one tuple | Chosen. |

The first part is a tag with the name and the types of the arguments, so padding is never ambiguous. The compiler leaves a `derive` operator, and
the loader widens after linking, from the services that have one and through the slots that they share. A widened service is kept while the layouts stay.

Unification alone spreads too far at an external. `key: input.order_id` beside `key: derive(refund, input.order_id)` would make the value its own
argument, and any new derived key would change the keys of every other caller. So the uses of a position are unified only if the external has a
`lookup`, or a message carries the value, and never into a cycle. Otherwise the keys differ in length, as `[refund, input.order_id]` does today.

## Limits

- A cycle in a table or a field is an error. That includes an inbox for both a message and one whose identifier is derived from it.
- A caller sees a result as opaque, so it could never equal the caller's own `derive`. That is an error too.
- An edit that widens a field changes the lowered keys of its receivers, so the gate [aligns both models](bug-new-call-widens-identity.md).

With `derive` as each provider key or table key, all 814 sampled correct obligations stay proven.
