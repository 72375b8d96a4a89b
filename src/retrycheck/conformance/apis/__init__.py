"""AsyncAPI and OpenAPI documents."""
