# The token of one component could block the publications of another

- **Found by:** an independent test of the service, by a model, and a review of each limit that components share.

| Symptom | Cause | Fix |
|---|---|---|
| A copy of another's topic with 997 fields left its publisher no room, and one field took a name | A topic has the fields of all copies | Only a publisher adds a field, if there is one, and one copy takes at most half of the free ones |
| A component could fill the files, the bytes or the manifest of the model | The limits were only those of the whole | `planner/quotas.py` lets it grow to half of what the others leave free |
| With a large pending component, another's publication got 413 | All candidates are first tried together | That is an error of the attempt, and the pending component stays out |
| A head could exceed the size of a manifest that a server reads | Only uploads were measured | `build_files` measures it too |
| A subscriber's `bounds.items` lengthened the lists in the steps of other components | Only top-level bounds were restricted | It needs the scope of the project |
| A copy froze a declaration that its owner had split over two files | A part of a repeated declaration was always foreign | A part that the head has may stay |
| A later copy of such an external gained the members of the second file, which turned an unknown into a proof | Copies are compared before parts merge | That copy is refused |

- **Open:** a copy of an external, or of a topic's field, keeps its first declarer from changing it, and a component can take a name
  before its owner. Refusing unused copies does not help, because one step uses any. Evicting the copy would drop the checks of its
  component. It needs a record of owners, which a head lacks. A token with the scope of the project can remove the component.
- **Tests:** `tests/service/test_ownership.py`.
