"""python forge.py OUT. Forges a sound record in one way after another, and exits 0 if the rule that is meant for each catches it."""
import copy, json, sys

import numpy as np

import check

FORGERIES = []


def forgery(rule):
    return lambda function: FORGERIES.append((rule, function))


def altered(h, found, change):
    """Gives this reading a table of its own, and changes that."""
    table = h.table(found["table"]).copy()
    change(table)
    found["table"] = f"forged-{len(h.tables)}"
    h.tables[found["table"]] = table


def ordinary(h, table):
    """A node that neither a later file nor anyone who is erased touches."""
    e, free = h.edges, (table[0] > 0) & ~h.victims
    rows = (e["number"] >= 16) | h.victims[e["src"]]
    free[e["src"][rows]] = free[e["dst"][rows]] = False
    return np.flatnonzero(free)[0]


def bump(h, row, by=1):
    def change(table):
        table[row, ordinary(h, table)] += by
    return change


def drop(h):
    def change(table):
        table[:, ordinary(h, table)] = -1
    return change


def revive(h, row=(3, 7)):
    def change(table):
        table[:, h.mask(h.erased(np.inf)[:1])] = np.array(row)[:, None]
    return change


def step(h):
    scans = h.scans()
    return [s for s in scans.values() if s["run"] != s["night"] and s["night"] in scans][-1]


def later(h, like, **fields):
    """A copy of an entry, long after the last fault."""
    at = max(e["end"] for e in h.entries) + 1000
    h.entries.append(entry := copy.deepcopy(like) | dict(start=at, opened=at, end=at + 0.1) | fields)
    return entry


first = lambda h: h.scans()["n000"]
last_look = lambda h: h.of("look")[-1]
last_night = lambda h: h.of("night")[-1]
once = check.each_node_is_there_once_and_each_row_counts_once
forgery(once)(lambda h: step(h).update(strays=1))
forgery(once)(lambda h: step(h).update(unit=False))
for reading in (first, step):
    forgery(once)(lambda h, reading=reading: altered(h, reading(h), bump(h, 0)))
    forgery(once)(lambda h, reading=reading: altered(h, reading(h), drop(h)))
forgery(check.a_night_has_the_files_of_its_moment)(lambda h: h.of("file")[-1].update(start=0, end=0))
forgery(check.one_id_has_one_content)(lambda h: altered(h, later(h, h.answered("scan")[-1])["answer"], bump(h, 1)))
forgery(check.one_id_has_one_content)(lambda h: later(h, h.answered("served")[0], answer=dict(run="n000", nodes=[[int(h.tracers[0]), 1, 0]])))
forgery(check.a_step_moves_only_what_its_rows_touch)(lambda h: altered(h, step(h), bump(h, 1)))
forgery(check.nights_have_the_bits_of_a_calm_home)(lambda h: altered(h, first(h), bump(h, 1)))
forgery(check.nights_have_the_bits_of_a_calm_home)(lambda h: first(h).update(digest="0"))
forgery(check.readers_get_the_current_night)(lambda h: later(h, h.answered("open")[0]))
forgery(check.readers_get_the_current_night)(lambda h: h.entries.remove(next(e for e in h.of("restore") if e["exit"] == 0)))
forgery(check.followers_lose_no_row)(lambda h: h.of("caught_up")[0].update(run=None))
forgery(check.followers_lose_no_row)(lambda h: later(h, h.of("follow")[0], killed=False, exit=1))
forgery(check.a_pin_holds)(lambda h: h.entries.remove(h.of("unpin")[0]))
forgery(check.a_pin_holds)(lambda h: h.of("refused")[0].update(exit=0))
hidden = check.the_erased_are_hidden_at_once_and_for_good
forgery(hidden)(lambda h: altered(h, later(h, h.answered("scan")[-1])["answer"], revive(h)))
forgery(hidden)(lambda h: later(h, h.answered("searched")[0])["answer"].update(offered=np.flatnonzero(h.mask(h.erased(np.inf))).tolist()))
forgery(hidden)(lambda h: altered(h, h.places()[-1][2], revive(h)))
forgery(hidden)(lambda h: altered(h, found := h.scans()[last_night(h)["run"]], lambda t: np.copyto(t[0], h.degrees(h.files(found["table"])), where=~h.victims)))
named = check.what_is_left_of_the_erased_is_named
forgery(named)(lambda h: altered(h, h.places()[-1][2], revive(h)))
forgery(named)(lambda h: h.of("search")[0]["found"].update(blob=h.erased(np.inf)))
forgery(named)(lambda h: last_look(h)["status"]["erasures"].pop())
for kind in ("features", "top"):
    forgery(check.outputs_hold_their_runs)(lambda h, kind=kind: altered(h, last_look(h)["outputs"][f"outputs/{kind}/{last_look(h)['night']}"], bump(h, 1)))
offered = check.each_night_gets_its_outputs_and_only_live_ones_are_offered
forgery(offered)(lambda h: last_night(h)["outputs"].pop(f"outputs/top/{last_night(h)['run']}"))
forgery(offered)(lambda h: last_look(h).update(latest="outputs/features/n000"))
forgery(offered)(lambda h: last_look(h).update(latest=None))
forgery(offered)(lambda h: last_look(h)["listed"].append(dict(live=True, name="top", place="outputs/top/n000", run_id="n000")))
forgery(check.one_fault_fails_nobody)(lambda h: later(h, h.of("open")[0], error="StorageError"))
forgery(check.one_fault_fails_nobody)(lambda h: later(h, h.of("night")[0], exit=3))
forgery(check.copies_are_made_again)(lambda h: h.of("fault")[0].update(verify=1))
forgery(check.enough_evidence)(lambda h: setattr(h, "entries", [e for e in h.entries if e["kind"] != "restore"]))


@forgery(check.steps_never_go_back_by_themselves)
def _(h):
    found = step(h)
    for run in (found["run"], found["night"]):
        later(h, h.of("open")[0], answer=dict(run=run, night=found["night"]))


@forgery(check.the_server_follows)
def _(h):
    at = later(h, h.answered("open")[-1])["end"]
    later(h, h.answered("served")[0], start=at + 1, end=at + 2, answer=dict(run="n000", nodes=[]))


@forgery(check.no_mark_follows_a_rollback)
def _(h):
    later(h, h.of("pin", "rollback")[0], kind="rollback", run="n000", expected=None, exit=0, marked=[])
    later(h, last_look(h))


@forgery(check.outputs_hold_their_runs)
def _(h):
    later(h, h.of("begin")[0], kind="changes", since="n000", run=step(h)["run"], answer=dict(first(h)))


if __name__ == "__main__":
    history, missed = check.History(sys.argv[1]), 0
    text, before = json.dumps(history.entries), {rule: set(rule(history)) for rule in check.RULES}
    for number, (rule, forge) in enumerate(FORGERIES):
        history.entries = json.loads(text)
        forge(history)
        found = set(rule(history)) - before[rule]
        missed += not found
        print("caught" if found else "MISSED", number, rule.__name__)
    assert {rule for rule, _ in FORGERIES} == set(check.RULES), "a rule has no forgery"
    sys.exit(bool(missed))
