"""`python -m graphquilt`."""

from graphquilt.cli import main

main()
