"""Calls the members of an etcd, and believes only what enough of them say alike.

Each member answers a read from its own copy of the data, in which etcd checks nothing. So a bit that has
flipped there can alter a value, rename a key or hide one. A member that has stalled goes on confirming
renewals that count for nothing. In both cases no second member says the same. A member that has gone back
in time can mislead one more, so the catalog that we run ourselves asks three: see docs/catalog.md.
"""

import _thread
import json
import random
import re
import ssl
import threading
import time
from collections.abc import Callable, Generator, Sequence
from contextlib import closing, suppress
from functools import partial
from http import HTTPStatus
from queue import Empty, SimpleQueue
from typing import Any, Final, TypeAlias, TypeVar

from graphquilt.errors import AccessDeniedError, OutcomeUnknownError, UnavailableError, UsageError
from graphquilt.storage.catalog.poster import LaterError, NotSentError, Poster

Json: TypeAlias = dict[str, Any]
T = TypeVar("T")

UNKNOWN: Final = "outcome unknown"
"""A gateway says this of a commit that may have been applied, whatever else its message quotes."""
MEMBERS_HEADER: Final = "Graphquilt-Members"
"""The gateways that the client's cluster.toml names, with spaces between them."""
ALIKE_HEADER: Final = "Graphquilt-Alike"
"""How many gateways the client needs to answer alike. One that needs only one asks for no quorum."""
PROOF_HEADER: Final = "Graphquilt-Proof"
"""By this a reader shows that it was granted the lease which its request names."""
KEY_PATH: Final = "/keys/"
"""Under this, any supervisor gives its node's processes a key's value, which it reads from a quorum."""
UNCHECKED: Final = {"serializable": True, "limit": 0}
"""These ask for what a member has now. A gateway takes the first alone for a hint, which may be older."""
_FIRST_TIMEOUT: Final = 2.0
_COMMIT_TIMEOUT: Final = 5.0
_TRIES: Final = 5
_RETRY_SECONDS: Final = 0.2
_LONGEST_PAUSE: Final = 5.0
_CROWD_PATIENCE: Final = 30
"""A call waits so many times as long for gateways that say that they are busy."""
_STUCK_SECONDS: Final = 60.0
_LATE_SECONDS: Final = 0.2
"""Whenever no answer has come for this long, one more member is asked."""
_CONFIRMED_SECONDS: Final = 2.0
"""For how long after a quorum's answer one member's word may renew it."""
_NEEDS_LEADER: Final = {"Grpc-Metadata-hasleader": "true"}
"""With this header, a member that has no leader refuses at once, before it has proposed anything."""

# etcd's status codes lump together errors with different meanings, so we match on the message.
_NOT_PROPOSED: Final = "no leader|too many requests|not supported for learner"
_TOO_LARGE: Final = "request is too large|larger than max|too many operations"


class _NotAppliedError(Exception):
    """The member certainly did nothing, so the request may go to another."""


class _BusyError(_NotAppliedError):
    """The gateway is at work for a crowd."""


class _NoAnswerError(Exception):
    """The member may have acted on the request."""


class LeaseEndedError(Exception):
    pass


class UnconfirmedError(UnavailableError):
    """Some members answered, but too few of them, or not alike."""


def pause_after(seconds: float, longest: float) -> float:
    """For a caller that has failed for so long. It is drawn at random, so no crowd returns together."""
    return random.uniform(0.5, 1) * max(_RETRY_SECONDS, min(seconds / 3, longest))


class _Tries:
    """When a call tries again, how long it then waits for an answer, and when it gives up."""

    def __init__(self, began: float, patience: float, timeout: float) -> None:
        self._began = began
        self._patience = patience
        self._deadline = began + patience
        self._first_timeout = self.timeout = timeout
        """It starts short, to leave a paused member quickly, and grows if all of them seem slow."""

    def pause(self, *, is_busy: bool) -> float | None:
        """Until the next try, if there is one."""
        now = time.monotonic()
        if is_busy:
            pause = pause_after(now - self._began, _LONGEST_PAUSE)
            self._deadline = min(now + pause + self._patience, self._began + self._patience * _CROWD_PATIENCE)
        else:
            pause = pause_after(now - self._began, min(self._patience / _TRIES, _LONGEST_PAUSE))
            self.timeout = min(self.timeout + self._first_timeout, _TRIES * self._first_timeout)
        return None if now > self._deadline else min(pause, self._deadline - now)


class Members:
    """Asks first those that have answered lately. A call gives up after about `patience` seconds.

    An answer is believed once `alike` members give it. By default that is two, which any quorum of three or
    more members has, or one if there are fewer `endpoints`.
    Clients that share the list `answering` tell each other which members to begin with.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        tls: ssl.SSLContext,
        *,
        patience: float,
        alike: int | None = None,
        timeout: float = _FIRST_TIMEOUT,
        answering: list[str] | None = None,
        are_gateways: bool = False,
    ) -> None:
        self._order = [endpoint.rstrip("/") for endpoint in endpoints]
        self._answering = [] if answering is None else answering
        self._prefer(self._answering.copy())
        self._needed = alike or (1 if len(endpoints) < 3 else 2)
        # A crowd that gave up its requests soon, and sent them again, would keep a busy catalog busy.
        self._timeout = max(timeout, patience / _TRIES)
        self._commit_timeout = max(_COMMIT_TIMEOUT, patience / _TRIES)
        self._patience = patience
        for_gateways = {MEMBERS_HEADER: " ".join(endpoints), ALIKE_HEADER: str(self._needed)}
        headers = for_gateways if are_gateways else _NEEDS_LEADER
        self._poster = Poster(tls, headers)
        self._polled: dict[str, tuple[float, Json]] = {}
        """By request, a quorum's answer and until when it may be repeated."""

    def call(self, route: str, request: Json, *, repeatable: bool = True, proof: str = "") -> Json:
        """The answer of one member."""
        tries = _Tries(time.monotonic(), self._patience, self._timeout)
        while True:
            timeout = tries.timeout if repeatable else self._commit_timeout
            is_busy = False
            for member in self._order:
                try:
                    return self._post(f"{member}/v3/{route}", request, timeout, proof)
                except (_NotAppliedError, _NoAnswerError) as error:
                    failure = error
                is_busy |= isinstance(failure, _BusyError)
                self._ask_last(member)
                if isinstance(failure, _NoAnswerError) and not repeatable:
                    raise OutcomeUnknownError(f"{_shown(member)} did not confirm a commit: {failure}")
            if (pause := tries.pause(is_busy=is_busy)) is None:
                raise UnavailableError(self._waiting(failure))
            time.sleep(pause)

    def hint(self, request: Json) -> Json:
        """What any member has. Each is asked once at most, in a drawn order that keeps all lines open."""
        with closing(self._answers(partial(self._read_from, request), is_hint=True)) as answers:
            return next(answers)[1]

    def read(self, request: Json) -> Json:
        """A range of keys that enough members give alike. Its header names a revision at which it held."""
        seen: dict[str, Json] = {}

        def revision(member: str) -> int:
            return int(seen[member]["header"]["revision"])

        with closing(self._answers(partial(self._read_from, request))) as answers:
            while True:
                member, reply = next(answers)
                seen[member] = reply
                alike = [name for name, other in seen.items() if _content(other) == _content(reply)]
                if len(alike) >= self._needed:
                    self._prefer(alike)
                    return seen[max(alike, key=revision)]
                if len(seen) >= self._needed and len(set(map(revision, seen))) > 1:
                    break
        # A commit may have come between the answers. At the latest revision, sound members must agree.
        latest = max(seen, key=revision)
        try:
            return self.read(request | {"revision": revision(latest)})
        except UnconfirmedError:
            self._ask_last(latest)  # Its revision may be one that no other has.
            raise

    def poll(self, request: Json) -> Json:
        """As `read`, but its last answer is repeated if one member, with no round of Raft, still gives it.

        That member is drawn each time, so one that is sick hides a change only until the next poll or two.
        """
        name, now = json.dumps(request), time.monotonic()
        self._polled = polled = {key: each for key, each in self._polled.copy().items() if now < each[0]}
        if last := polled.get(name):
            url = f"{random.choice(self._order[: self._needed])}/v3/kv/range"
            with suppress(_NotAppliedError, _NoAnswerError, AccessDeniedError):
                if _content(self._post(url, UNCHECKED | request, _LATE_SECONDS)) == _content(last[1]):
                    return last[1]
        self._polled[name] = now + _CONFIRMED_SECONDS, (reply := self.read(request))
        return reply

    def renew(self, lease: int, *, key: str, proof: str = "") -> bool:
        """Whether the lease lives. Of those that agree, one at least passes this on to the real leader.

        A single member proves that it is not left behind by reading `key`, which takes a quorum.
        """

        def renew_at(member: str, timeout: float) -> bool:
            try:
                reply = self._post(f"{member}/v3/lease/keepalive", {"ID": lease}, timeout, proof)
            except LeaseEndedError:
                reply = {"result": {}}
            if self._needed == 1:
                self._post(f"{member}/v3/kv/range", {"key": key}, timeout)
            return int(reply["result"].get("TTL", 0)) > 0

        said: dict[bool, list[str]] = {True: [], False: []}
        with closing(self._answers(renew_at)) as answers:
            while True:
                member, is_alive = next(answers)
                said[is_alive].append(member)
                if len(said[is_alive]) >= self._needed:
                    self._prefer(said[is_alive])
                    return is_alive

    def close(self) -> None:
        self._poster.close()

    def _read_from(self, request: Json, member: str, timeout: float) -> Json:
        reply = self._post(f"{member}/v3/kv/range", request, timeout)
        if request.get("revision"):
            reply["header"]["revision"] = request["revision"]
        return reply

    def _answers(
        self, ask: Callable[[str, float], T], *, is_hint: bool = False
    ) -> Generator[tuple[str, T], None, None]:
        """Each member's answer as it comes, until the caller has enough. Raises if it never has."""
        results: SimpleQueue[tuple[str, T | Exception]] = SimpleQueue()
        has_enough = threading.Event()
        began = time.monotonic()
        members = random.sample(self._order, len(self._order)) if is_hint else self._order
        needed, patience = (1, 0.0) if is_hint else (self._needed, self._patience)
        unasked = list(members)
        looks = iter(range(int((patience * _CROWD_PATIENCE + _STUCK_SECONDS) / _LATE_SECONDS)))
        """A thread that is stuck is not waited for. These are counted, since our process may be paused."""

        def keep_asking(member: str) -> T:
            tries = _Tries(began, patience, self._timeout)
            while True:
                try:
                    return ask(member, tries.timeout)
                except (_NotAppliedError, _NoAnswerError) as error:
                    pause = tries.pause(is_busy=isinstance(error, _BusyError))
                    if pause is None or has_enough.wait(pause):
                        raise

        def report(member: str) -> None:
            result: T | Exception
            try:
                result = keep_asking(member)
            except Exception as error:
                result = error
            results.put((member, result))

        def ask_next() -> None:
            if unasked:
                member = unasked.pop(0)
                try:
                    # `Thread.start` would wait for ever for a thread that finds no memory.
                    _thread.start_new_thread(report, (member,))
                except RuntimeError as error:
                    results.put((member, _NotAppliedError(error)))

        def next_result() -> tuple[str, T | Exception]:
            for _ in looks:
                with suppress(Empty):
                    return results.get(timeout=_LATE_SECONDS)
                ask_next()
            return "", _NoAnswerError("a call has hung")

        answered = []
        failure: Exception | None = None
        try:
            for _ in range(needed):
                ask_next()
            for ended in range(1, len(members) + 1):
                member, result = next_result()
                if isinstance(result, _NotAppliedError | _NoAnswerError):
                    failure = result
                elif isinstance(result, Exception):
                    raise result
                else:
                    answered.append(member)
                    yield member, result
                if ended >= needed:
                    ask_next()
        finally:
            has_enough.set()
        if len(answered) >= needed:
            raise UnconfirmedError(
                f"waiting for the catalog to agree: {', '.join(map(_shown, answered))} differ"
            )
        raise (UnconfirmedError if answered else UnavailableError)(self._waiting(failure))

    def _prefer(self, members: Sequence[str]) -> None:
        self._order = sorted(self._order, key=lambda member: member not in members)
        self._answering[:] = members

    def _ask_last(self, member: str) -> None:
        self._order = sorted(self._order, key=member.__eq__)

    def _waiting(self, failure: Exception | None) -> str:
        return f"waiting for a majority of the catalog's {len(self._order)} member(s): {failure}"

    def _post(self, url: str, request: Json, timeout: float, proof: str = "") -> Json:
        headers = [f"{PROOF_HEADER}: {proof}"] if proof else []
        try:
            status, content = self._poster.post(url, json.dumps(request).encode(), timeout, *headers)
            reply: Json = json.loads(content) if status == HTTPStatus.OK else {"error": content.decode()}
        except LaterError as error:
            raise _BusyError(error) from error
        except NotSentError as error:
            raise _NotAppliedError(error) from error
        except (OSError, ValueError) as error:
            raise _NoAnswerError(error) from error
        if "error" in reply:
            raise _interpret(str(reply["error"]))
        return reply


def _shown(member: str) -> str:
    """Without the login that an endpoint may hold."""
    return re.sub("//.*@", "//", member)


def _content(reply: Json) -> tuple[object, ...]:
    return reply.get("kvs"), reply.get("more"), reply.get("succeeded")


def _interpret(message: str) -> Exception:
    if UNKNOWN in message:
        return _NoAnswerError(message)
    if "lease not found" in message:
        return LeaseEndedError()
    if "permission denied" in message:
        return AccessDeniedError(f"the catalog does not allow this with these credentials: {message}")
    if re.search(_TOO_LARGE, message):
        return UsageError(f"a commit is too large for the catalog: {message}")
    return _NotAppliedError(message) if re.search(_NOT_PROPOSED, message) else _NoAnswerError(message)
