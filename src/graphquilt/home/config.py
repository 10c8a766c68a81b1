"""The settings in graphquilt.toml."""

from collections.abc import Mapping

from pydantic import Field, ValidationError

from graphquilt.errors import UsageError
from graphquilt.settings import CheckSettings, Frozen, InputSettings, RunSettings, Seconds, describe_mistakes


class Config(Frozen):
    """The defaults of an installation. A command's flags override them."""

    run: RunSettings = Field(default_factory=RunSettings.model_construct)
    input: InputSettings = Field(default_factory=InputSettings.model_construct)
    keep_runs: int = Field(default=3, ge=1, description="Published runs that retention keeps.")
    catalog_quota_mib: int = Field(default=8192, ge=1, description="The most that etcd may hold.")
    checks: CheckSettings = Field(default_factory=CheckSettings.model_construct)
    deadline: Seconds | None = Field(default=None, description="How long a run may take before it fails.")

    def deadline_seconds(self, flag: str | None) -> float | None:
        try:
            return self.deadline if flag is None else Config.model_validate({"deadline": flag}).deadline
        except ValidationError as error:
            raise UsageError(describe_mistakes(error)) from error

    def run_settings(self, flags: Mapping[str, object]) -> RunSettings:
        try:
            return RunSettings.model_validate({**self.run.model_dump(), **flags}, extra="forbid")
        except ValidationError as error:
            raise UsageError(describe_mistakes(error)) from error
