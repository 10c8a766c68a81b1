# c3: a killed export took the next night's place

**Found by** a tester of the clients and connectors.

**How it showed.** A job emptied one folder and exported each night there. One night was killed in its export. The next night's command wrote the old vectors there, with `_SUCCESS`, and then refused its own export.

**Cause.** A command finishes every export that is due, oldest first. One gave way to a later run only if its own run was still unfinished.

**Fix.** Just before it writes the exports that are due, a command leaves to its own client each one of another run whose place a later run wants, unless that one was refused or cancelled.
A cluster is unchanged. Its leader finishes an export at once, and has promised to, so the first night gets the place.

**Test.** `test_a_killed_export_does_not_take_the_place_of_the_next_night`.

**Cost.** Two more listings of the catalog in each turn of a command.
