# jn8: expiry was not excused beyond 32 relations

**Who found it.** An outside test of continued nights.

**How it showed.** A peak of coupons left the window, and held the night in a log of 40 relations.

**Cause.** The excuses were listed for fewer relations and types than were checked.

**Fix.** Each type's expired nodes are counted over all relations. A relation whose figures have no room still lists its expired rows, and a type that a relation has no room for may lose as many nodes as rows expired.

**Cost.** The expired rows of about 1,500 such relations fit, those with the most first.

**Test.** `test_a_peak_may_expire_among_many_relations_or_types`.
