"""The edges of a run are checked against its checksums with the seeds that made those."""

from graphquilt.kernels.randomness import derive
from graphquilt.method.signatures import seed_of
from graphquilt.pipeline.plan import CODE_VERSION
from graphquilt.settings import RunSettings
from graphquilt.upgrade.checksums import seed_of_checksums

WEIGHED = RunSettings(weights="literal", relation_weights={"bought": 3.0})


def test_only_a_run_of_0_6_or_earlier_has_its_weighing_in_its_checksums():
    assert seed_of_checksums("bought", WEIGHED, "129") == derive("bought", "literal", 3.0)
    assert seed_of_checksums("bought", WEIGHED, CODE_VERSION) == seed_of("bought")


def test_the_default_weighing_gives_the_checksums_that_it_gave_in_0_6():
    assert seed_of_checksums("bought", RunSettings(), "129") == seed_of("bought")
