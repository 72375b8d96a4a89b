# `bounds: {items: 3}` on a subscriber crashed the run

- **Found by** an independent test of the checker, by a model.
- **Showed as** `KeyError: 'parcels[2]'` if the topic had a publisher, and as a trace that did not replay if it had a peer.
- **Cause.** The compiler resized the subscriber's lists alone. Publishers and peers kept the size of the model.
- **Fix.** A topic has the largest `items` of the model and its subscribers, so a publisher pads its lists as a caller does. The subscribers
  of one service share their largest `items`, since one message reaches all of them.
- **The same mistake elsewhere.** A padded element is `null`, which broke the premises "sends no null" and "keeps unique", for callers too.
  A sender is now no member of a premise on an element beyond its own bound.
- **Tests.** `tests/bugs/no_answer/items_of_one_operation`.
