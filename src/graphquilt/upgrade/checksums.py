"""Up to version 0.6, the checksums of a node's edges depended on how their relation was weighed."""

from typing import Final

from graphquilt.kernels.randomness import derive
from graphquilt.method.signatures import seed_of
from graphquilt.settings import RunSettings

_LAST_CODE_WITH_WEIGHING: Final = 129


def seed_of_checksums(relation: str, settings: RunSettings, code_version: str) -> int:
    """That of a run with these settings."""
    if code_version.isdecimal() and int(code_version) <= _LAST_CODE_WITH_WEIGHING:
        return derive(relation, settings.weights, settings.relation_weights.get(relation, 1.0))
    return seed_of(relation)
