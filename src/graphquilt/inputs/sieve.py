"""What a listing may leave out, what it does about a faulty file, and what it need not ask twice."""

from collections.abc import Callable, Hashable, Iterable
from typing import Any, TypeVar

from graphquilt.errors import BadInputError
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.naming import folders_above

T = TypeVar("T")


def any_name(_name: str) -> bool:
    return True


class Memory:
    """What one *look* at a graph has learnt, and the look before it.

    Several tables may have one source, and must get the same version of it.
    """

    def __init__(self, before: "Memory | None" = None) -> None:
        self._before: dict[Hashable, tuple[object, Any]] = before._now if before else {}
        self._now: dict[Hashable, tuple[object, Any]] = {}

    def once(self, key: Hashable, find: Callable[[], T], state: Callable[[], object] | None = None) -> T:
        """With the same `state` as at the last look, unless that is None, what was found then still holds."""
        if key not in self._now:
            now, (then, found) = state and state(), self._before.get(key, (None, None))
            self._now[key] = now, found if now is not None and now == then else find()
        return self._now[key][1]  # type: ignore[no-any-return]

    def had(self, key: Hashable) -> Any:
        """What the last look found, if anything."""
        return self._before.get(key, (None, None))[1]


class _Forgetful(Memory):
    def once(self, key: Hashable, find: Callable[[], T], state: Callable[[], object] | None = None) -> T:
        return find()


class Sieve:
    """Unless `matters` holds for its name, a file in a folder of edges is neither listed nor judged.

    That is so only if the folder has others. Of the folders within it, only those that it `enters` are
    looked at, and the last. If it `forgives` a faulty file, that is listed with its flaw.
    """

    def __init__(
        self,
        matters: Callable[[str], bool] = any_name,
        enters: Callable[[str], bool] | None = None,
        memory: Memory | None = None,
        *,
        forgives: bool = False,
    ) -> None:
        self.matters, self.enters, self.forgives = matters, enters, forgives
        self.memory = memory or _Forgetful()
        self.passed_over: list[SourceFile] = []
        self.not_entered: set[str] = set()

    def has_listed(self, name: str) -> bool:
        """Whether a file of this name would have been seen."""
        return self.not_entered.isdisjoint(folders_above(name)) if self.not_entered else True


class Faults:
    """Those of one folder's files."""

    def __init__(self, *, forgives: bool) -> None:
        self.forgives = forgives
        self.by_name: dict[str, str] = {}

    def __call__(self, names: Iterable[str], flaw: str) -> None:
        if not self.forgives:
            raise BadInputError(flaw)
        self.by_name |= dict.fromkeys(names, flaw)
