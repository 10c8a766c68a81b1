# A hub fled from its visitors

**Who found it.** The outside review of 3bd8dba.

**How it showed.** On unchanged input, a best seller with 500 one-edge visitors had a cosine of -.19 with its own vector of the night before, and the
visitors went with it. With 8,000 of them the drift was .65, and every night was held.

**Cause.** A visitor has nowhere to be but on the hub. There it was the hub's nearest negative, so the visitors made up all of the hub's push and only a
part of its pull. The hub moved away, they followed, and there was no place to come to rest.

**Fix.** Two things, of which neither is enough alone. A node's mass as a negative is multiplied by (1 - 0.7 / degree)³. And a push that reaches
farther along a node's vector than its pull does, by over 0.1, is restrained by the cube of their ratio. The hub's cosine with last night, with 4,000 visitors in a market of 200,000 edges:

| Each visitor has | Before | No mass for leaves | Restraint alone | Both |
|---|---|---|---|---|
| One edge | .01 | .87 | .86 | .95 |
| One edge, to a lesser product | .83 | .98 | .78 | .97 |
| The same edge twice | -.20 | -.25 | .94 | .96 |
| The same edge a random number of times | -.08 | -.32 | .96 | .96 |
| Edges to the same two products | .34 | .25 | .88 | .89 |

(The restraint alone was measured with the fourth power.)

**Test.** `test_a_hub_does_not_flee_from_its_visitors`, in `tests/pipeline/test_hubs.py`.

**Cost.** The vectors change. With one seed, before and after: Gowalla's recall .1897 and .1907, a market's .279 and .281, Yelp's community .474 and .470,
BlogCatalog's .305 and .306. With another seed Yelp's went from .476 to .469, so that loss is probably real. Each move takes two more dot products.
