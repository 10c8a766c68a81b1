# The run as a typed dataflow

## The problem

What passed between two steps was agreed by strings and by the order of columns. A task wrote a list of arrays under a name, and its reader
took them out one by one. Each dependency was written twice, in the plan and in the task, and facts travelled in untyped dicts. Swapping two
columns of one dtype passed every check, and gave wrong vectors. The next changes were to rewrite most of the pipeline, so we mended this first.

## Options

We weighed these by writing out a few steps in each, and built only the last.

| Option | Why not |
|---|---|
| Mark each parameter with how it is read, as in `Annotated[Graph, Own]` | The function would then know about the plan, and one function could not be used in two ways |
| Give each output a class that is a promise in the plan, a writer in the task and a reader in the next | One class with three lives is hard to explain, and hard to type |
| Calling a step in the plan returns a placeholder that has the type of its result | Chosen |

So a step is a plain function from records to records, and the plan is plain Python that calls them. To mypy a placeholder is the real
record, so it checks every argument and every column's name. How a value is shared out is said at the call, with `every`, `joined`, `total` or
`own`. What types cannot see, such as a step per partition that takes a shard's output, is refused when the plan is built.

The price is one white lie: inside `plan`, a value is not what its type says. [The plan](../docs/the-plan.md) explains that.

## The bits did not change

The redesign is commit 6ab396b. We compared its digests with its parent's on seven runs, and all were equal: a generated graph, fresh and on two
continued nights; yelp; blogcatalog from a random start with checkpoints; a graph with string ids; and the market at 20e6 edges.

Six of them also equal those of 5e38b48. Yelp's differs, because of a bug that was mended just before, in 16d6420: two relations could get
the same code, and were then weighed as one.

## What it costs

We timed 6ab396b and its parent in turn on a quiet machine of 32 cores, with a generated graph of 60e6 edges and a local cluster of 24
workers. The digests were equal in every run.

| Seconds | Parent | Typed dataflow |
|---|---|---|
| A fresh night | 27.9, 28.1, 28.2, 28.2 | 27.3, 28.8, 27.0, 26.0 |
| The night after | 21.3, 22.0, 22.0, 21.6 | 22.7, 22.5, 21.5, 20.7 |

So the runs take no longer. What surrounds them, which is mostly starting and stopping the cluster, took 14 to 16 s against 12 to 13.5 s. We
did not find out why.

## A newcomer's test

An engineer who had not seen the code added a histogram of degrees to the manifest, given only the repository. It took one function with its
record and one line of the plan, and the bins matched a count by DuckDB. Their account of the trainer was right. Of four deliberate mistakes,
mypy caught two, and building the plan caught the other two.

They also stumbled, and we mended these: nothing said where a user finds the statistic; the documented formula of the bias left out a factor;
two comments still described the old stitch; two records were both called `Sample`; and two statistics of one type overwrote each other.

## What it led to

- Packing moved behind the records, and a column is decoded only when it is read. So a step can take a wide record and pay only for what it uses.
- The picture of the run is drawn from the plan, and a test fails if the page is out of date.
- A step can ask for [another plan](replanning.md), which was a small addition once results had types.
- `numerics` became `method` and `kernels`, so that the method can be read without the bit-packing.
