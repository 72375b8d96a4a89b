"""Static analyses of single operations: data flow, path conditions and accesses."""
