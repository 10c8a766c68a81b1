# re2: a shopper without edges got only unsold products

**Found by** an outside test of the readers.

**How it showed.** With new products of new brands, all 20 of such a shopper's places went to them, and 15% of a table's.

**Cause.** The lift was fitted on buyers alone. Products that are like no others need a great one, which passed the best sellers' bias.

**Fix.** Two more panels of judges limit it. Among all the nodes with edges of the sources' types, the share may be 1.25%. If the graph has nodes without edges, a query of zeros must get no unsold node.

**Test.** `test_shoppers_who_have_bought_nothing_are_not_flooded`.

**Cost.** Where a limit binds, buyers see fewer unsold products than 1%, or none. A bias is one number for all sources, and exports must agree with `recommend`, so we did not make it depend on the source.
