# vb6: in an outage, a file of only a header became the stock

**Who found it.** An outside test of the clients.

**How it showed.** Every list was empty, also once the bucket was back.

**Cause.** Without the stores, a list is taken if it shares an id with the last. The header `sku` counted as one.

**Fix.** The last list's first line no longer counts.

**Cost.** A list that shares only that line waits for the stores.

**Test.** `test_a_header_vouches_for_no_stock_list_in_an_outage`.
