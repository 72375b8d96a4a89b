# Continuations and prefix reads in the kernel

## Which subscribers are continuations

The first definition made every subscriber in the same service a continuation of its publishers. No rule
covers a continuation, so 116 of the 2,600 operations of the generated company (seed 1) lost their rules.

The wrong proof that continuations exist for is a job that runs before its row is committed. So a subscriber
is a continuation only if the message can be sent before a write to a table that the subscriber accesses.
That leaves 3 operations, and all cases hold.

## Rows that no input names

One variable for each read's count and sum would lose their relations, such as `open.count <= all.count`, and
give counterexamples that do not replay. A fixed number of rows would give false proofs for `count >= 5`.
Groups, as in docs/kernel.md, are exact if all reads of a table have one form.

The first version reported a limit for every other form, and for `lagging`, which no edit could settle. Exact groups for several
forms need a variable for each intersection. Instead each form has its own groups, which admits more than real rows can, so proofs
hold. A violation counts only if the interpreter replays it with concrete rows.

Prefix reads had also turned off symmetry, dead values and independence. With those, an insert under `count + 1` went from no
verdict in 92 s to 0.5 s (busy machine).

## Results of calls in pollers and continuations

Their inputs arise during the search, so their calls had no variables, and each result was a new value. That proved designs which fail
when a result equals a field. Such calls now take their results from a pool of variables for each root input. The result of a late call is
still always a new value.

## Two faults that the comparisons found

- A topic's order made an arisen input wait for an input of another component, which never starts when the
  component is searched alone. Independence then missed the violation. It was turned off for such a slice,
  which made small models take minutes, and now applies again.
- A snapshot remembered a commit's changes in the order of their hashes, which a renaming of inputs does not
  preserve. No verdict depended on it, but a trace could not be rebuilt. A state must hold no such order.
