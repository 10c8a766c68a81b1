"""An exhaustive search of the catalog's protocol, as docs/catalog.md states it, for a few commits.

Member 0 may go back once to any earlier state of its own. Member 1 may lose its disk, and be replaced. Any
member may be silent at any step, since no step has to be taken. The rules on marks and witnesses are the
product's own code.

etcd is abstracted, and may do more than Raft would. A member leads a majority if none of them has a longer
chain, or if it was resumed with its memory and so still takes itself for the leader. Followers that have
another chain keep it and acknowledge all the same, as Raft compares terms and never contents. A leader may
also overwrite any member outside its majority with its own database.
"""

from collections import deque
from collections.abc import Iterator
from functools import cache
from itertools import combinations
from typing import Literal, NamedTuple

from graphquilt.cluster.marks import Head, Mark, highest_head
from graphquilt.cluster.membership.witnesses import Panel
from graphquilt.home.description import quorum_of

Chain = str
"""One letter for each commit."""
Rule = Literal[
    "quorum",
    "chain",
    "own mark",
    "kept database",
    "witnesses hear",
    "witnesses vouch",
    "replace from a quorum",
    "commit before replacing",
    "restore covers the marks",
    "restore counts members",
]
STALE, LOST, OLD_VOTER, DROPPED = "stale answer", "lost commit", "an old disk votes", "restore drops a commit"


class Scene(NamedTuple):
    members: int
    stores: int = 0
    goes_back: Literal["disk", "memory"] = "disk"
    replaces: bool = False
    commits: int = 2
    without: Rule | None = None
    is_prompt: bool = False
    """Whether member 0 stops, if it is found out or too few witnesses hear it, before etcd has made the
    thousands of entries that make a leader send its database. It takes some seconds."""
    emptied: int = 0
    """So many of the stores may lose their disks, again and again."""


class First(NamedTuple):
    """What only member 0 needs in the model, since no other's disk is ever old."""

    runs: bool
    is_heard: bool
    """Whether it remembers that enough witnesses have its mark."""


class State(NamedTuple):
    data: tuple[Chain | None, ...]
    marks: tuple[Chain, ...]
    first: First
    records: tuple[Chain, ...]
    """Each witness's record of member 0."""
    shown: frozenset[tuple[int, Chain]]
    commits: int = 0
    has_gone_back: bool = False
    wiped_at: int | None = None
    """How many commits had been made when member 1 lost its disk."""
    removed_at: Chain | None = None
    """The head at which its identity was removed, until its new copy votes."""
    snapshot: tuple[Chain, Chain, First] | None = None


@cache
def mark(chain: Chain, member: int = 0) -> Mark:
    return Mark(str(member), "epoch", Head(len(chain), chain[-1:]))


def put(values: tuple, place: int, value: object) -> tuple:
    return (*values[:place], value, *values[place + 1 :])


class Model:
    def __init__(self, scene: Scene) -> None:
        self.scene = scene
        self.size = scene.members
        self.quorum = quorum_of(self.size) - (scene.without == "quorum")
        members = [str(member) for member in range(1, self.size)]
        self.witnesses = [*members, *"xyz"[: scene.stores]]
        apart = frozenset(self.witnesses) - set(members)
        self.panel = Panel(frozenset(members), apart, self.quorum)
        sizes = range(len(self.witnesses) + 1)
        self.groups = [frozenset(group) for size in sizes for group in combinations(self.witnesses, size)]
        self.enough = self._least_that_are_enough()

    def keeps(self, rule: Rule) -> bool:
        return self.scene.without != rule

    def search(self, until: str = "") -> tuple[set[str], int]:
        """What can go wrong, and the number of states that were seen."""
        first = First(runs=True, is_heard=True)
        nothing = ("",) * self.size
        shown = frozenset((member, "") for member in range(self.size))
        start = State(nothing, nothing, first, ("",) * len(self.witnesses), shown)
        seen, queue, wrong = {start}, deque([start]), set()

        @cache
        def successors(state: State) -> set[State]:
            """Most states differ only in their snapshot, on which no other step depends."""
            confirmed = self.confirmed(state.shown)
            wrong.update(self.faults(state, confirmed))
            return set(self.steps(state, confirmed)) - {state}

        while queue and until not in wrong:
            state = queue.popleft()
            steps = successors(state._replace(snapshot=None))
            for following in (
                *(State(*each[:-1], state.snapshot) for each in steps),
                *self.going_back(state),
            ):
                if following not in seen:
                    seen.add(following)
                    queue.append(following)
        return wrong, len(seen)

    def confirmed(self, shown: frozenset[tuple[int, Chain]]) -> set[Chain]:
        chains = [chain for _, chain in shown]
        return {chain for chain in chains if chains.count(chain) >= self.quorum}

    def faults(self, state: State, confirmed: set[Chain]) -> Iterator[str]:
        def has_all(chain: Chain | None) -> bool:
            return chain is not None and all(map(chain.startswith, confirmed))

        answers = [state.data[member] for member in self.running(state) if member or self.may_answer(state)]
        if any(answers.count(chain) >= self.quorum and not has_all(chain) for chain in answers):
            yield STALE
        if not any(map(has_all, self.copies(state))):
            yield LOST
        has_forgotten = any(member == 0 and len(chain) > len(state.marks[0]) for member, chain in state.shown)
        if has_forgotten and state.first.runs and self.scene.goes_back == "disk":
            yield OLD_VOTER
        if not all(map(has_all, self.restorable(state, confirmed))):
            yield DROPPED

    def copies(self, state: State) -> set[Chain]:
        """What a restore finds in the folders. Data that was overwritten is kept as it was last marked."""
        return {
            chain if mark(chain).follows(mark(marked)) or not self.keeps("kept database") else marked
            for chain, marked in zip(state.data, state.marks, strict=True)
            if chain is not None
        }

    def running(self, state: State) -> list[int]:
        """A member whose data contradicts its mark is stopped."""
        return [
            member
            for member, chain in enumerate(state.data)
            if chain is not None
            and (member or state.first.runs)
            and (mark(chain).follows(mark(state.marks[member])) or not self.keeps("own mark"))
        ]

    def may_answer(self, state: State) -> bool:
        if state.first.is_heard and state.data[0] == state.marks[0]:
            return True
        return any(self.hearings(state._replace(marks=put(state.marks, 0, state.data[0]))))

    def hearings(self, state: State) -> Iterator[State]:
        """Enough witnesses record the mark of member 0. One that has a later mark would refuse."""
        first = state.first
        agreeing = self.agreeing(state)
        for heard in self.enough:
            if heard <= agreeing:
                record = state.marks[0]
                pairs = zip(self.witnesses, state.records, strict=True)
                yield state._replace(
                    first=first._replace(is_heard=True),
                    records=tuple(record if name in heard else old for name, old in pairs),
                )

    def agreeing(self, state: State) -> set[str]:
        own = mark(state.marks[0])
        pairs = zip(self.witnesses, state.records, strict=True)
        return {name for name, record in pairs if own.follows(mark(record))}

    def _least_that_are_enough(self) -> list[frozenset]:
        if not self.keeps("witnesses hear"):
            return [frozenset()]
        groups = list(filter(self.panel.complete_a_quorum, self.groups))
        return [group for group in groups if not any(other < group for other in groups)]

    def restorable(self, state: State, confirmed: set[Chain]) -> Iterator[Chain]:
        """The folders and backups that a restore would accept, while one member is silent or has no disk."""
        sources = confirmed | self.copies(state)
        if not self.keeps("restore covers the marks"):
            yield from sources
        for silent in [1] if state.data[1] is None else range(self.size):
            marks = [mark(chain, member) for member, chain in enumerate(state.marks) if member != silent]
            pairs = zip(self.witnesses, state.records, strict=True)
            marks += [mark(chain) for name, chain in pairs if name != str(silent)]
            # A sound witness has heard whatever another has shown.
            marks += [mark(chain, member) for member, chain in state.shown if member]
            if not self.keeps("restore counts members"):
                marks = [max(marks, key=lambda each: each.head)]
            wanted = highest_head(marks)
            yield from (chain for chain in sources if mark(chain).head.includes(wanted))

    def steps(self, state: State, confirmed: set[Chain]) -> Iterator[State]:
        running = self.running(state)
        yield from self.steps_of_etcd(state, running, confirmed)
        for member in running:
            chain = state.data[member]
            marked = state._replace(marks=put(state.marks, member, chain))
            shown = state.shown | {(member, chain)}
            if member:
                yield marked._replace(shown=shown)
            elif chain != state.marks[0]:
                yield marked._replace(first=state.first._replace(is_heard=False))
            elif state.first.is_heard:
                yield state._replace(shown=shown)
        yield from self.steps_of_the_first(state)
        for place in range(self.size - 1, self.size - 1 + self.scene.emptied):
            yield state._replace(records=put(state.records, place, ""))
        if self.scene.replaces:
            yield from self.steps_of_replacement(state, running, confirmed)

    def steps_of_etcd(self, state: State, running: list[int], confirmed: set[Chain]) -> Iterator[State]:
        voters = self.size - (state.removed_at is not None)
        for majority in combinations(running, voters // 2 + 1):
            longest = max(len(state.data[member]) for member in majority)
            is_found_out = self.scene.is_prompt and 0 in majority and self.is_exposed(state, majority)
            for leader in majority:
                chain = state.data[leader]
                is_resumed = leader == 0 and state.has_gone_back and self.scene.goes_back == "memory"
                if len(chain) < longest and not is_resumed:
                    continue
                for member in running:
                    if chain.startswith(state.data[member]) or not (member in majority or is_found_out):
                        yield state._replace(data=put(state.data, member, chain))
                if state.commits < self.scene.commits and (chain in confirmed or not self.keeps("chain")):
                    longer = chain + "abcd"[state.commits]
                    data = tuple(
                        longer if member in majority and chain.startswith(old) else old
                        for member, old in enumerate(state.data)
                    )
                    yield state._replace(data=data, commits=state.commits + 1)

    def is_exposed(self, state: State, majority: tuple[int, ...]) -> bool:
        return not {str(member) for member in majority[1:]} <= self.agreeing(state)

    def steps_of_the_first(self, state: State) -> Iterator[State]:
        first = state.first
        if not first.runs:
            answered = self.agreeing(state)
            sound = answered - {"1"} if state.data[1] is None else answered
            is_vouched_for = self.panel.complete_a_quorum(answered) and self.panel.can_vouch(sound)
            if is_vouched_for or not self.keeps("witnesses vouch"):
                yield state._replace(first=first._replace(runs=True))
            return
        if not first.is_heard:
            yield from self.hearings(state)

    def going_back(self, state: State) -> Iterator[State]:
        if state.snapshot:
            data, own, then = state.snapshot
            if self.scene.goes_back == "disk":
                then = then._replace(runs=False, is_heard=False)
            data, marks = put(state.data, 0, data), put(state.marks, 0, own)
            yield state._replace(data=data, marks=marks, first=then, snapshot=None, has_gone_back=True)
        elif not state.has_gone_back:
            yield state._replace(snapshot=(state.data[0], state.marks[0], state.first))

    def steps_of_replacement(
        self, state: State, running: list[int], confirmed: set[Chain]
    ) -> Iterator[State]:
        if state.wiped_at is None:
            data, marks, records = (
                put(state.data, 1, None),
                put(state.marks, 1, ""),
                put(state.records, 0, ""),
            )
            yield state._replace(data=data, marks=marks, records=records, wiped_at=state.commits)
        elif (head := state.removed_at) is not None:
            for chain in {state.data[member] for member in running}:
                data, marks = put(state.data, 1, chain), put(state.marks, 1, head)
                yield state._replace(data=data, marks=marks, removed_at=None)
        elif state.data[1] is None:
            for chain in {state.data[member] for member in running}:
                alike = [
                    each for each in running if state.data[each] == chain and (each, chain) in state.shown
                ]
                is_new = chain[-1:] >= "abcd"[state.wiped_at] or not self.keeps("commit before replacing")
                is_proven = (
                    len(alike) == self.size - 1
                    if self.panel.needs_all
                    else len(alike) >= self.quorum and is_new
                )
                if is_proven or not self.keeps("replace from a quorum"):
                    yield state._replace(removed_at=chain)
