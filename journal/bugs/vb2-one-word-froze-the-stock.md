# vb2: one id that is no integer froze the server's stock list

**Who found it.** An outside test of the clients.

**How it showed.** With `GIFTCARD` in the list, the server went on offering what was sold out.

**Cause.** Any such row after the first was taken for the last words of a writer that had failed.

**Fix.** That now takes the signs of wc5. Other rows are ignored, as the command ignores them.

**Cost.** A file of lines that ends in such an id is still refused.

**Test.** `test_the_server_ignores_a_word_among_integer_ids`.
