"""Who sends to whom, for `graph` and `impact`. Nothing here decides a verdict."""
