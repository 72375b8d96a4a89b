"""Relations between operations: senders, receivers and forwarded values."""
