# Smaller exports

With times, an export took about 1 kB a node, which is over 2 TB a night at production. No column said which run a row was from.

## int8

A run stores 128 bytes and a scale, so the export copies those bytes. Parquet has no one-byte type, and plainly encoded each would take four.

| Encoding | Bytes a vector |
|---|---|
| Byte stream split, with LZ4 | 321 |
| **A dictionary**, which every reader knows | 133 |

One scale for all vectors would have spared a column, but would have rounded every number a second time.

## Fewer dimensions

Recall@20 on Gowalla, over 10,000 sources. All 128 dimensions give .195.

| The axes are fitted to | 64, as projected | 64, of length 1 | 32, as projected | 32, of length 1 |
|---|---|---|---|---|
| **An even sample** | .168 | **.174** | .125 | **.142** |
| One weighted by the root of the degree | .167 | .175 | .123 | .140 |

We had expected the plain projection to win, since it approximates the dot product. But it shrinks the products and not the biases, so
popularity counts for too much. On the market of 20 M edges it gave .245 in 64 dimensions, against .274 at length 1 and .287 in all 128.
The vectors use their dimensions: the best 64 hold only 61 to 71% of their squares. So 128 int8 beat 32 floats by far, at the same size.

## Where the projection lives

| Option | Verdict |
|---|---|
| Fitted for each export | The axes have nearly equal variances, so they would turn from night to night |
| A key in the catalog, made by the first export | Readers may not write, a restore would lose it, and a rollback across a fresh run would pair it with another space |
| A blob that each run borrows | Losing that one blob would change the projection in silence |
| **A section of each manifest, copied from the last** | It is lost only with the space itself, and no other mechanism needs to know of it. It costs 64 kB a run |

A run of 0.4 or earlier has no such section. Its axes are fitted whenever they are asked for, by our own linear algebra, and the next run stores that same
result. A test pins those bits.

An old projection hardly ages, since each night is turned back onto the last. After 30 nights of churn on Gowalla
(`python -m benchmarks smaller --graph gowalla --sources 10000 --nights 30`), where all 128 dimensions gave .179:

| Dimensions | The first night's axes | New ones |
|---|---|---|
| 96 | .173 | .174 |
| 64 | .162 | .163 |
| 32 | .131 | .128 |

## The run's ID

It is a column, because a table that several exports are appended to keeps no file's metadata. An export that 0.4 began must not get files of
two schemas, so the claim says whether the place has the column.
