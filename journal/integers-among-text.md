# When ids in text are integers

**The problem.** The rule was that one value which is no ordinary integer makes all of a type's ids strings. So pandas' `12.0` split a graph of 400
nodes into 800, and a warehouse's `\N` became a hub of degree 600 and renamed every customer. And types in a column were not known, so
strings in any such table made all ids in text strings.

**Options.**

| Option | Verdict |
|---|---|
| A list of spellings of null | Misses `guest`, `0x7` and whatever the next database writes. |
| Refuse any mixture of integers and words | Refuses postcodes, ISBNs and stock codes, which were read rightly. |
| Integers if 99% of the *rows* are | A null in a tenth of the rows is common, and would again make strings. |
| Integers if nearly all the *distinct* values are | Chosen. A stand-in for null is one value however often it occurs, and real codes have many. |

**The design.** The scan keeps, for each file, column and type, a bitmap of the integers' remainders by 1,021, and up to 102 words. Both
add up, so the verdict does not depend on how rows are cut into files. With ten bits for each word, the ids are integers and the words are bad rows, which
end the run with a message that names one and both remedies. The codes 01 to 56 have 9 words for 47 integers, and stay strings.
Known spellings of null, and numbers that may have been rounded, count as no word at all, so they are bad rows in the smallest file too.

**What went wrong on the way.**

- `007` was judged a word, and then read as 7, because the worker's parser was that of `csv_ids = "int"`. The test of odd values caught it.
- At first every exponent was a bad row, and a column that had only those was strings. Files rewritten as spreadsheets save them showed that
  this changed the ids in silence, as did `1,579`. Such numbers now count as a sign of integers. An exponent is read if all the digits are
  there, as from NumPy, or if it has no plus sign, as from Java. Excel and awk round, and write one.
- One file with types in a column, integer products and string terms had given strings for both. It now gave integer products, so the homes kept from
  earlier versions held their next night, on the very same file. In such a graph, a type that the current run has as strings now stays so.

**Types in a Parquet column.** Workers could list each type's kind before parsing, but that is a barrier in every run for a rare case.
Instead the client reads that one column, only if some text would otherwise be integers, and only in row groups whose statistics allow
several names. With three names mixed in 4 M rows, that took 0.2 CPU seconds.

A column of ids still has one kind for all its types. A kind for each would change the ids of homes that are right today.

**Cost.** CPU seconds to scan 4 M rows, once each on a busy machine, where repeats differed by up to a factor of two:

| Ids | Before | After |
|---|---|---|
| Integers | 0.6 | 0.5 to 1.0 |
| Strings | 0.4 | 0.4 to 0.6 |
| Integers, with types in columns | 1.2 | 1.6 |
| One column written as `12.0` | 0.5, and wrong | 4.0 |

## What a second reader found

- **Strings still came in silence** beside fewer than ten integers, or with over 100 words. Those are also the bytes of ISBNs and stock codes, so they are
  not refused. The run now names the value, if the integers outnumber the words or fill half the rows. That needs a count of every block, which raised the
  scan of 4 M rows of strings from 0.45 to 0.6 CPU seconds (three tries each, on a busy machine).
- **Those words also let `12.0` split a node again.** It is now refused among such strings, if plain integers are there too. Ratings, such as `4.0` and `4.5`, have none and pass.
  Counting nulls in the same way was rejected, since one `N/A` would then refuse a sound list of ISBNs. Floats with a decimal comma, `12,0`, had split nodes too.
- **A home of 0.4 with the stock codes `POST` and `007` among its integers was refused on the same file,** which it had read rightly. A type that has words
  now keeps the strings that it has published. One that has only `NULL` is still refused, since that had been a false node.
