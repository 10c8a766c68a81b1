# Docs that run

A cold review found 31,000 words of docs, a README that opened with mechanism, a tutorial with no output, and several stale claims.

## Examples show their output

The tests run the README, the tutorial and both guides, and `python -m tests.test_pages` writes their output afresh. Demanding the exact
text would break four pages at every change of the method, so the test allows each figure to move a little, and checks the behaviour apart.

## What the guides found

**On very sparse orders we lose to ALS.** We expected `synth` to flatter us. Recall@10 of new products in the last two weeks, at commit 85dc9d5, one run each:

| Orders | Best sellers | ALS, `alpha=8` | ALS, last month counted four times | graphquilt | ... without times |
|---|---|---|---|---|---|
| `synth --edges 1e6 --night 14`, purchases alone: 97,000 | .011 | **.060** | .055 | .025 | .030 |
| Online Retail | .038 | .058 | .059 | **.081** | .050 |
| Beauty | .015 | .060 | .067 | **.090** | .073 |

At `--edges 2e6` it was .030 against .054. With the market's views and searches too we score .125. The lists that we looked at were led by products with
two or three orders and a high cosine, and the fitted temperature had stayed at its default. The median shopper has two orders. At commit 60416e3 we scored .028, scaling the bias reached only .032,
and a bias of 0.2 ln(1 + degree) alone, chosen on the test itself, reached .047. So the bias's form explains over half of the gap. The guide shows the loss.

**`synth`'s rings are too easy for a guide.** Degrees alone gave an average precision of 1.00, because its fake accounts never search, and plain overlap found
every member. Hiring ordinary shoppers still gave .99, because a shopper's counts in the three relations are nearly proportional. Dropping half of the edges at
random brought that to .87. The vectors then found .75 of a ring against .48 for a count of shared purchases, which would have made a fine headline. Weighting
the shared products by rarity gives .77, so the guide has all three.

## The report

The two scatter plots said nothing on a real graph. Without them, the other charts are bars and dots, which a template draws as SVG with
positions in per cent. That removed matplotlib and five packages that it needs, the `report` extra, and the sample of vectors that every partition wrote.

## The site

We first built it with Material for MkDocs, which warns at every build that it will soon be unmaintained. MkDocs's own theme needs six fewer packages.
Links to the journal and the source work in the repository and not on the site, so a hook turns them into paths.
