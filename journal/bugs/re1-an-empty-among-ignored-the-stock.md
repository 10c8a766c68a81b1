# re1: `"among": ""` ignored the stock list

**Who found it.** An outside test of the readers.

**How it showed.** `/v1/similar` answered 200, and 12 of its 20 items were out of stock. Generated clients send an empty string for one that is not set.

**Cause.** The server looked for the stock of the type `""`, and the reader then took `""` for the node's own type.

**Fix.** The route settles the type once, by the reader's rule, before the stock is chosen.

**Cost.** None.

**Test.** `test_an_empty_among_keeps_to_the_stock`.
