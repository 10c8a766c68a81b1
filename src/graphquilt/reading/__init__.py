"""Reading a published run: looking nodes up by id, scanning them, and searching among them."""
