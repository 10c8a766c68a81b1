# A column has its table's type, and a condition is obeyed or refused

Outside tests found eleven ways in which `where` kept other rows than SQL would. They had two causes.

## Types were lost on the way to a worker

A worker has no Delta or Iceberg library, and got a partition's value as Python's text, a missing column as null text, and a struct as its file had it.
An excerpt now carries the Arrow fields of the table's schema for what its condition or attribute reads, with notes on how to find each nested field in a file.
`declared_types.conformed` turns whatever the file has into that. The same narrowed field says which of Parquet's leaves are read, and so which are copied.

The type could have gone into `schema.Field`. That is part of every split's identity and of a snapshot's `content`, by which rolled-back input is known, so it would have changed for graphs without any condition.

## DuckDB converts text without a word

| Option | Why not |
|---|---|
| Refuse every comparison of text with a number | `hour = 9` on a folder's name is exact, and common |
| Rewrite the text's cast to a double | Neighbouring ids of 19 digits would be equal |
| Rewrite it to `decimal(38, 18)` | `1e-30 != 0` would still be false |
| Give times without a zone one | `timestamp '06:00-05:00'` would still drop its own, and `at time zone` would change its meaning |
| Find the casts in the bound plan | DuckDB does not serialize a plan that scans an Arrow table |

So `conversions` takes the types of the parsed operands, and puts a test beside each conversion. A condition is refused only if some row is really rounded, or gets another answer with its zone.
The price is that a condition may pass for weeks, and be refused on the day that `0.40` first comes. The message names the value and the cast.
