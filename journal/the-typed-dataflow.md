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

## What it led to

- Packing moved behind the records, and a column is decoded only when it is read. So a step can take a wide record and pay only for what it uses.
- The picture of the run is drawn from the plan, and a test fails if the page is out of date.
- A step can ask for [another plan](replanning.md), which was a small addition once results had types.
- `numerics` became `method` and `kernels`, so that the method can be read without the bit-packing.
