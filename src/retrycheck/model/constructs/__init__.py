"""The constructs that are lowered to other steps, tables and facts, so that no engine has them."""
