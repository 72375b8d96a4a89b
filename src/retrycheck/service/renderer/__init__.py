"""The child processes of a server that compare two reports and render the changes."""
