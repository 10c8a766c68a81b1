"""What one listing of a log shows: where the log starts, which commits follow, and which copies need mending.

Nothing here writes. A method raises `FileNotFoundError` if an object has changed since it was listed.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple, TypeAlias

from graphquilt.storage.bucket import Listed
from graphquilt.storage.catalog import ABSENT, CatalogDamagedError
from graphquilt.storage.catalog.commit_log import FOLDER, Commit, Files, Listing, Names, State, name_of

Each: TypeAlias = Callable[[Callable[[str], object], Sequence[str]], object]
"""Calls a function with each name, perhaps in parallel."""


class Pair(NamedTuple):
    """The two objects of a commit or a checkpoint."""

    names: Names
    data: bytes
    sound: Mapping[str, Listed]
    wrong: Sequence[str]
    """Those that are there, but hold something else."""

    @property
    def missing(self) -> list[str]:
        return [name for name in self.names if name not in self.sound and name not in self.wrong]


class Step(NamedTuple):
    revision: int
    pair: Pair
    commit: Commit
    is_stray: bool
    """A stray uses up its revision, and changes nothing."""


class Start(NamedTuple):
    state: State
    pairs: Sequence[Pair]
    """The checkpoint, and the commit beside it. There are none before the first commit."""


class Reading(Listing):
    def __init__(self, files: Files, each: Each, known: Mapping[str, bytes], *, since: int = ABSENT) -> None:
        """The content of the objects that are `known` is not fetched."""
        super().__init__(files, since=since)
        self._files = files
        self._each = each
        self._contents = dict(known)
        self._commits: dict[str, Commit | None] = {}

    @property
    def newest_checkpoint(self) -> int:
        """One with no commit beside it voids nothing. It is a stray, a first, or newer than the listing."""
        return max(self.checkpoints.keys() & self.commits.keys(), default=ABSENT)

    def shows(self, etags: Mapping[str, str | None]) -> bool:
        return all(name in self.names and self.names[name].etag == etag for name, etag in etags.items())

    def commit_with(self, nonce: str, revision: int) -> Commit | None:
        """The commit of that revision which has this nonce. An empty nonce stands for any."""
        commits = map(self._commit, self.commits.get(revision, ()))
        return next((commit for commit in commits if commit and nonce in ("", commit.nonce)), None)

    def pair(self, names: Names) -> Pair | None:
        """If the two differ, the original was lost and then made by another writer. So the copy counts."""
        present = [name for name in (names.copy, names.original) if name in self.names]
        if not present:
            return None
        if not (readable := [name for name in present if self._commit(name)]):
            raise self._damaged(present[-1], "is damaged")
        data = self._content(readable[0])
        sound = {name: self.names[name] for name in readable if self._content(name) == data}
        return Pair(names, data, sound, [name for name in present if name not in sound])

    def steps_after(self, state: State) -> list[Step]:
        """Raises `CatalogDamagedError` if a commit that may have been confirmed is not among them."""
        if state.revision == ABSENT and 1 not in self.commits:
            return []  # With no start there is no log, but only strays or remains.
        later = {revision: names for revision, names in self.commits.items() if revision > state.revision}
        unread = [name for names in later.values() for name in names if name not in self._contents]
        self._each(self._content, unread)
        steps: list[Step] = []
        head = State(revision=state.revision, nonce=state.nonce, log=state.log)
        revision = state.revision + 1
        while pair := self.pair(Names.of_commit(revision, head.nonce)):
            commit = self._commit(next(iter(pair.sound)))
            assert commit
            is_stray = not head.is_parent_of(commit)
            if not is_stray:
                head.follow(revision, commit)
            steps.append(Step(revision, pair, commit, is_stray))
            revision += 1
        others = {name for revision, names in later.items() if revision > head.revision for name in names}
        others -= {step.pair.names.copy for step in steps if step.pair.names.original in step.pair.sound}
        if not _are_strays([self._commit(name) for name in others], head):
            is_there = name_of(head.revision + 1) in self.names
            how = "does not follow the commit before it" if is_there else "is gone"
            raise self._damaged(name_of(head.revision + 1), how)
        return steps

    def newest_start(self) -> Start:
        """The newest sound checkpoint of this log, or else the state before the first commit."""
        damaged: list[str] = []
        for revision in sorted(self.checkpoints, reverse=True):
            for name in sorted(self.checkpoints[revision], reverse=True):
                try:
                    state = State.decode(self._content(name))
                except ValueError:
                    damaged.append(name)
                    continue
                beside = self.commit_with(state.nonce, revision)
                if beside or self._needs_no_commit(state):
                    return self._start_at(name, state, beside, damaged)
        if damaged and 1 not in self.commits:
            raise self._damaged(damaged[0], "is damaged")
        return Start(State(), [])

    def first_log(self, *, before: int = ABSENT) -> str:
        """The log that the first commit begins, or else the oldest checkpoint `before` a revision, if any."""
        if first := self.commit_with("", 1):
            return first.nonce
        if (oldest := min(self.checkpoints, default=before)) < before:
            with suppress(ValueError):
                return State.decode(self._content(self.checkpoints[oldest][-1])).log
        return ""

    def _needs_no_commit(self, state: State) -> bool:
        """The checkpoint that begins a log has none beside it, and earlier versions deleted some."""
        return not state.lies_beside_commit and self.first_log(before=state.revision) in ("", state.log)

    def _start_at(self, name: str, state: State, beside: Commit | None, damaged: Sequence[str]) -> Start:
        if beside:  # Version 0.3 left these out of its checkpoints.
            state.nonce = beside.nonce
            state.log = state.log or beside.log
        names = Names.of_checkpoint(state)
        sound = {each: self.names[each] for each in (name, *names) if each in self.names}
        wrong = [each for each in names if each in damaged]
        pairs = [Pair(names, self._content(name), {n: sound[n] for n in sound if n not in wrong}, wrong)]
        if beside and beside.parent and (pair := self.pair(Names.of_commit(state.revision, beside.parent))):
            pairs.append(pair)
        return Start(state, pairs)

    def _commit(self, name: str) -> Commit | None:
        """None if it is damaged."""
        if name not in self._commits:
            try:
                self._commits[name] = Commit.decode(self._content(name))
            except ValueError:
                self._commits[name] = None
        return self._commits[name]

    def _content(self, name: str) -> bytes:
        """The very object that was listed, and not one that a paused writer has since put in its place."""
        if name not in self._contents:
            listed = self.names[name]
            data = self._files.get(f"{FOLDER}/{name}", listed.size, {"if_match": listed.etag})
            if data is None:
                raise FileNotFoundError
            self._contents[name] = bytes(data)
        return self._contents[name]

    def _damaged(self, name: str, how: str) -> CatalogDamagedError:
        advice = "put it back, or start over with `graphquilt adopt`"
        return CatalogDamagedError(f"{self._files.url}/{FOLDER}/{name} {how}: {advice}")


def _are_strays(objects: Sequence[Commit | None], head: State) -> bool:
    """Whether these objects, which lie beyond the log's end, may all have come of requests that were late.

    A writer looks at the log between any two of its writes, so a stray is alone. A confirmed commit has a
    second copy, or a child. But earlier versions confirmed a commit with one copy.
    """
    if None in objects:
        return False
    ours = [commit for commit in objects if commit and not head.is_foreign(commit)]
    nonces = {commit.nonce for commit in ours}
    is_each_alone = len(nonces) == len(ours) and nonces.isdisjoint(commit.parent for commit in ours)
    return is_each_alone and all(commit.needs_copy for commit in ours)
