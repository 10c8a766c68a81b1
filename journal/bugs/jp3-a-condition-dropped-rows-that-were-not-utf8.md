# jp3: a condition dropped every row whose field was not UTF-8

**Who found it.** An outside test of the inputs.

**How it showed.** A CSV in Windows-1252 lost one store's rows to `store != 'Test'`, in silence.

**Cause.** Such a field was made null.

**Fix.** It is a bad row. So is a value that fails a cast, which used to refuse the file whatever `max_bad_rows` said.

**Cost.** Such a file is refused until it is saved as UTF-8.

**Test.** `test_a_field_that_is_not_utf8_is_a_bad_row`, `test_a_value_that_cannot_be_cast_is_a_bad_row`.
