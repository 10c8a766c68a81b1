"""The dates that the IDs of old runs stood for."""

import re
from contextlib import suppress
from datetime import datetime
from typing import Final

_LAST_CODE_OF_0_4: Final = 109


def as_read_then(run_id: str, code_version: str) -> str:
    """Version 0.4 read whatever followed the day as Python does, so the 00 of T02-00 was a zone."""
    is_old = code_version.isdecimal() and int(code_version) <= _LAST_CODE_OF_0_4
    if is_old and re.match(r"(\d{4}-\d\d-\d\d|\d{8})[Tt]", run_id):
        with suppress(ValueError):
            return datetime.fromisoformat(run_id).isoformat()
    return run_id
