"""The list of mutations keeps up with the source."""

import pytest

from benchmarks.mutations import MUTATIONS, ROOT, file_to_mutate


@pytest.mark.parametrize("name", MUTATIONS)
def test_a_mutation_finds_its_words_and_its_tests(name):
    mutation = MUTATIONS[name]
    assert file_to_mutate(ROOT / "src/graphquilt", mutation)
    file, _, test = mutation.tests.partition("::")
    assert test in (ROOT / "tests" / file).read_text()
