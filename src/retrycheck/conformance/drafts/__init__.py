"""The draft of a model that `import` writes."""
