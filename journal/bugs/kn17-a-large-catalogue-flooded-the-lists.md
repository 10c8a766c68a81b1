# kn17: a catalogue that was larger than the sales flooded the lists

**Found by** an outside test of the known issues.

**How it showed.** With 20,000 products and 18,000 sales, unsold products had 23.5% of the places.

**Cause.** A type was never lowered if most of its edges led away from it, and attributes do. That rule protects shoppers, who all count as unsold once a seller has blocked a few.

**Fix.** A named relation is always lowered. Lists that name none are spared only if the *sold* nodes have mostly other edges, and the busiest unsold node has over half the edges of the busiest sold one. Neither depends on the size of the catalogue.

**Test.** `test_in_a_catalogue_that_is_larger_than_the_sales` and `test_where_products_have_more_attributes_than_sales`.

**Cost.** None.
