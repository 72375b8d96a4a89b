"""The addresses of the nodes, which `store replace` changes while the store runs.

Only the leader appends an address to the *history* of a node. Every process adopts the longer
history from each status that it reads, so a list of earlier addresses still leads to the store.
"""

from dataclasses import dataclass, field

from retrycheck.service.replicated.members import Member, Members, parse_members

# By index, the addresses that each node has had. The last is the current one.
History = tuple[tuple[str, ...], ...]


@dataclass
class AddressBook:
    members: Members
    history: History = field(init=False)

    def __post_init__(self) -> None:
        self.history = tuple((member.get_address(),) for member in self.members)

    def get_expected_members(self) -> Members:
        """Return the list that a node must have for its status to count."""
        return self.members

    def has_moves(self) -> bool:
        return any(len(addresses) > 1 for addresses in self.history)

    def extend_history(self, successor: Member) -> History:
        """Return the history after a move to `successor`."""
        address = successor.get_address()
        return tuple(
            (*addresses, address) if index == successor.index else addresses
            for index, addresses in enumerate(self.history)
        )

    def merge_history(self, other: History) -> None:
        """Raise `ValueError` if the ports of two nodes would overlap. `other` can be empty."""
        pairs = zip(self.history, other or self.history, strict=True)
        if (history := tuple(max(pair, key=len) for pair in pairs)) != self.history:
            members = parse_members(",".join(addresses[-1] for addresses in history))
            self._save_history(history)
            self.members, self.history = members, history

    def _save_history(self, history: History) -> None:
        """Only a node keeps it."""
