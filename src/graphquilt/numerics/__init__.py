"""The method itself: arrays in, arrays out, no I/O, and the same bits on every processor."""
