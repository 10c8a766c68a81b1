"""The method itself: frame, cut, train, align and stitch.

These functions take arrays and return arrays. They do no I/O, and give the same bits on every processor.
`graphquilt.pipeline` spreads them over machines, and docs/formulas.md gives the formulas.
"""
