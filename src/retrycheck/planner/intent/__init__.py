"""The obligations of externals and flows, which span services."""
