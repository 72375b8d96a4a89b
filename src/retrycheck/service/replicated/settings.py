"""What the programs of one node are configured from."""

from dataclasses import dataclass, field

from retrycheck.cluster.addresses import join_address
from retrycheck.service.replicated.address_book import AddressBook, History
from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.replicated.members import Member, Members, Port


@dataclass
class NodeSettings(AddressBook):
    """`bind_host` is the IP address on which the node of `member` listens.

    `members` lacks `member` once this node is replaced, and until `store replace` admits it.
    """

    member: Member
    bind_host: str
    directory: NodeDirectory
    secret: str = field(repr=False)

    @property
    def peers(self) -> Members:
        return tuple(member for member in self.members if member.index != self.member.index)

    @property
    def local_member(self) -> Member:
        """This node as its own processes reach it."""
        host = {"0.0.0.0": "127.0.0.1", "::": "::1"}.get(self.bind_host, self.bind_host)
        return Member(self.member.index, host, self.member.first_port)

    def get_expected_members(self) -> Members:
        return tuple(sorted((self.member, *self.peers), key=lambda member: member.index))

    def load_history(self) -> None:
        """A list with an address that the disk has never recorded replaces the record."""
        if history := self.directory.read_addresses():
            pairs = zip(self.members, history, strict=True)
            if all(member.get_address() in addresses for member, addresses in pairs):
                self.merge_history(history)
            else:
                self.directory.addresses_path.unlink()

    def _save_history(self, history: History) -> None:
        self.directory.write_addresses(history)

    def get_bind_address(self, port: Port) -> str:
        return join_address(self.bind_host, self.member.get_port(port))
