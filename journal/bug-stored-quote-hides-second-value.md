# A stored quote hid a second value

- **Found by** an independent test of the fixes, by a model.
- **Symptom.** A handler stored its first price in a `bookkeeping` row and charged that, but invoiced the price of the current attempt. It was proven.
- **Cause.** `mixed-values` relates only working steps, and no check followed a value through a row.
- **Fix.** A pattern finds work that uses the source of a stored column, while other work uses the copy. Work that only the inserting attempt does is exempt.
- **Also.** The same test found that the advised winner row did not settle a coarse key behind a `bookkeeping` mark, and that two access tokens counted as two answers. Both are proven again. A count of new customers behind a `bookkeeping` row without a winner stays unknown.
- **Cost.** The verdict is unknown.
- **Test.** `tests/bugs/lost_work/stored_quote_hides_second_value`.
