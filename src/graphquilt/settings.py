"""Everything that a user can choose, with its default and its check."""

from typing import Final, Literal

from pydantic import BaseModel, ConfigDict, Field, NonNegativeFloat

DIMENSION: Final = 128


class Frozen(BaseModel):
    """Validated, immutable data that travels as JSON."""

    model_config = ConfigDict(frozen=True, extra="forbid", allow_inf_nan=False)


class RunSettings(Frozen):
    """With the snapshot, these decide every bit of a run's vectors."""

    seed: int = Field(0, ge=0, lt=2**63, description="Seeds every random choice.")
    partitions: int | None = Field(
        None, ge=1, le=65_000, description="By default, chosen from the graph's size and `task_memory_gib`."
    )
    task_memory_gib: float = Field(2.0, gt=0, description="Memory that one task may use.")
    max_alignment_error: float = Field(
        0.85, ge=0, description="The gate's threshold: 0 is a perfect fit, 1 is what shuffled anchors score."
    )
    start: Literal["frame", "random"] = Field("frame", description="Where a partition's vectors start.")
    effort: float = Field(1.0, ge=0, description="Scales the length of each partition's training.")
    stitches: int = Field(2, ge=0, le=16, description="Rounds of smoothing over all edges.")
    relation_weights: dict[str, NonNegativeFloat] = Field(
        default_factory=dict, description="Multiplies the weights of a relation's edges."
    )
