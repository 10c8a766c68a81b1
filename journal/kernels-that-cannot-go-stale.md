# Kernels that cannot go stale

**The problem.** Numba checks only a kernel's own file. After a constant was doubled in another, the vectors stayed the same. An upgrade in
place could do that on some machines and not on others, which breaks promise 4.

| Key the cache on | |
|---|---|
| The whole package | Right, but any edit would cost the 45 s of compiling. |
| The values that a kernel's code refers to | The fewest compilations, but right only if the walk through closures and intrinsics misses nothing. |
| **Its module, and what that imports from the package, transitively** | Reading the imports took 0.04 s for the 40 modules of the longest chain. |

Only the last was built. The digest goes into the function's name, by which Numba names its files. So no private class is needed, and old and new code never
share a file. The old files are not deleted. A source that is edited between its import and its first kernel can still be misread, so stop a node before upgrading it.

`tests/pipeline/test_digests.py` pins the digests of a fresh, a continued and an incremental run to `CODE_VERSION`, and will not pin new ones under the old version.
