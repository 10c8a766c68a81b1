# tb6: while its bucket was away, the server offered what was sold out

**Who found it.** An outside test of tables, groups and the server.

**How it showed.** After 60 s, `/v1/nearest` gave 20 of 20 sold-out products from memory.

**Cause.** Both judging a list and loading it needed the stores.

**Fix.** Without them a list is judged by the last sound one, and is taken even if it cannot be warmed. One that has only shrunk is made from memory.

**Cost.** In such an outage, a list that adds ids turns its searches into 503s.

**Test.** `test_nothing_sold_out_is_offered_while_the_stores_are_away`.
