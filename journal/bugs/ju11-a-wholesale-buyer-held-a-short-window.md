# ju11: a wholesale buyer held a short window

**Who found it.** An outside test of two weeks of use, on real logs.

**How it showed.** With a window of three days, 4 of 22 sound nights of Online Retail were held.

**Cause.** One large order is over a twentieth of such a window, and looked like a broken join.

**Fix.** The rows of one source at a few times, with mostly different targets, are an order and no gain, unless they are nine tenths of the day. A credit for expired hubs was not taken: it would let a broken join follow each sale.

**Cost.** In a log that is dated by the day, a join that gives one customer some rows, each with another item, looks like an order.

**Test.** `test_a_short_window_may_have_a_wholesale_order_but_no_guest_with_as_many_rows`.
