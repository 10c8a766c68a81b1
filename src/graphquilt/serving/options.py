"""What a user asks of a server."""

import ipaddress
import re
from enum import StrEnum, auto
from pathlib import Path
from typing import Annotated, Final, Self

from pydantic import (
    AfterValidator,
    BeforeValidator,
    ConfigDict,
    Field,
    SecretStr,
    field_serializer,
    model_validator,
)

from graphquilt.home import Home
from graphquilt.paths import local_path, refuse_secrets
from graphquilt.settings import Frozen

TOKEN_VARIABLE: Final = "GRAPHQUILT_TOKEN"


class Order(StrEnum):
    """What a worker is told. The first three name an edition. All that bring data bring a descriptor."""

    LOAD = auto()
    LOAD_WHAT_IS_LEFT = auto()
    DROP = auto()
    ERASE = auto()
    TAKE_ATTRIBUTES = auto()
    ANSWER = auto()


_File = Annotated[
    Path, AfterValidator(lambda path: local_path(path, "it must be a file").expanduser().absolute())
]
"""Links are not resolved, since that is how Kubernetes and others replace a file."""


def _table_at(given: object) -> str:
    refuse_secrets(text := str(given))
    return text if "://" in text or not text else str(Path(text).expanduser().absolute())


class ServerOptions(Frozen):
    """`graphquilt.serve` says what each means."""

    model_config = ConfigDict(hide_input_in_errors=True)  # A traceback would show the token.

    home: Annotated[str, BeforeValidator(lambda given: Home(given, is_reader=True).location)]
    host: str
    port: int = Field(ge=0, le=65_535)
    workers: int = Field(ge=1)
    only: dict[str, _File]
    attributes: dict[str, Annotated[str, BeforeValidator(_table_at)]]
    max_bad_rows: float = Field(ge=0)
    preload: tuple[str, ...]
    approximate: bool
    token: SecretStr | None
    tls_certificate: _File | None
    tls_key: _File | None

    @field_serializer("token", when_used="json-unless-none")
    def _for_a_worker(self, token: SecretStr) -> str:
        return token.get_secret_value()

    @model_validator(mode="after")
    def _is_safe(self) -> Self:
        if self.token is None and not is_loopback(self.host):
            raise ValueError(
                f"other machines can reach {self.host}, so the server needs a token: set {TOKEN_VARIABLE}"
            )
        if self.token is not None and not re.fullmatch(r"[!-~]{16,}", self.token.get_secret_value()):
            raise ValueError(
                "a token has 16 or more ASCII characters and no space; `openssl rand -hex 32` makes one"
            )
        if self.tls_key and not self.tls_certificate:
            raise ValueError("a TLS key needs its certificate")
        return self


def is_loopback(host: str) -> bool:
    """No other name than localhost counts, since whoever owns a name decides what it resolves to."""
    try:
        return host.lower() == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False
