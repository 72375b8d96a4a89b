"""The sockets between a server and one planner."""

import socket
from typing import NamedTuple, Self


class PlannerSockets(NamedTuple):
    """One end. `descriptor_socket` carries only the sockets for the forks of the planner.

    `lifetime_socket` carries nothing. The planner is killed when the server's end closes.
    """

    channel_socket: socket.socket
    descriptor_socket: socket.socket
    lifetime_socket: socket.socket

    @classmethod
    def create_pair(cls) -> tuple[Self, Self]:
        first, second = zip(*(socket.socketpair() for _ in cls._fields), strict=True)
        return cls(*first), cls(*second)

    @classmethod
    def from_descriptors(cls, descriptors: list[int]) -> Self:
        return cls(*(socket.socket(fileno=descriptor) for descriptor in descriptors))

    def list_descriptors(self) -> list[int]:
        return [member.fileno() for member in self]

    def send_sockets(self, sockets: Self) -> None:
        socket.send_fds(self.descriptor_socket, [b"\0"], sockets.list_descriptors())

    def receive_sockets(self) -> Self:
        _, descriptors, _, _ = socket.recv_fds(self.descriptor_socket, 1, len(self))
        return self.from_descriptors(descriptors)

    def close_side_sockets(self) -> None:
        """A `Channel` closes `channel_socket` itself."""
        self.descriptor_socket.close()
        self.lifetime_socket.close()

    def close(self) -> None:
        for member in self:
            member.close()
