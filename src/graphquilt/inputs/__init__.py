"""Finding, checking and reading the files of an input graph.

The client takes a snapshot:

tables         what the user may give as a graph
sources        lists a table's files
sieve          says what a listing may leave out, forgive or remember
naming         tells data from markers, and refuses the folders that would be misread
commits        leaves out the files that their writer has not committed, or has replaced
table_formats  finds the files of Delta, Iceberg and tables in memory
delta_log      checks a Delta log's own paths
iceberg        opens an Iceberg table without obeying its properties
iceberg_deletes reads its delete files
deletions      records the rows that those have deleted without rewriting a file
files          reads a file's bytes from a disk, a bucket or blobs, and copies them into blobs
known          spares it the files that the last snapshot had
roster         lists the files that it saw, for the steps on its run
stored         keeps a graph's files in the home, for many runs
text_layout    finds the delimiter and the header of text
schema         decides which of a file's columns supplies each value
id_kinds       decides whether the ids in text are integers
spans          tells what a window on time does to rows that are not read
windowing      leaves out the files and blocks that are outside the window
found          describes the tables and files on their way
inspection     does all of the above but the copying, in order
blanking       keeps deleted rows out of a copy
spool          holds such copies, and unpacked text, for the time being
unread         keeps the columns that are not read out of a copy
splits         divides the rows among tasks
snapshot       pins the files, and records the splits

Then each task reads its split:

parquet, text  decode the two formats
pages          starts in the middle of a large row group
values         turns a column into ids, labels, weights, times or the values of an attribute
declared_types gives it the type and the names that its table's log has for it
conditions     finds the rows that meet a table's `where`
conversions    refuses one that would round a number or drop a zone
sql            parses and evaluates it
erased         finds those of nodes that were erased
rows           keeps the good rows, and counts the bad ones

A step between nights takes no snapshot:

arrivals       finds the files that have come since, and reads them
folders        says where a follower looks for them
"""
