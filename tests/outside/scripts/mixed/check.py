"""python check.py OUT. Holds a record against ../../PROMISES-3.md, and exits 1 if a rule is broken. It imports nothing of graphquilt."""
import json, sys
from pathlib import Path

import numpy as np

SERVER_LAG = 30
"""Seconds, outside outages, for what the documents give "within seconds"."""
RULES = []


class World:
    def __init__(self, out):
        self.out, self.nodes = Path(out), json.loads(Path(out, "nodes.json").read_text())
        self.index, self.edges, self.tables = {key: n for n, key in enumerate(self.nodes)}, dict(np.load(self.out / "edges.npz")), {}
        self.tracers = np.array([n for n, key in enumerate(self.nodes) if key.startswith("shopper/tracer-")])
        self.victims = np.array(["/victim-" in key for key in self.nodes])

    def table(self, name):
        if name not in self.tables:
            self.tables[name] = np.load(self.out / "tables" / f"{name}.npz")["table"]
        return self.tables[name]

    def files(self, name):
        return self.table(name)[0, self.tracers] >= 0

    def mask(self, ids):
        mask = np.zeros(len(self.nodes), bool)
        mask[[self.index[f"shopper/{id}"] for id in ids]] = True
        return mask

    def degrees(self, files, without=()):
        """-1 for a node that these files lack."""
        e, gone = self.edges, self.mask(without)
        rows = files[e["number"]] & ~gone[e["src"]] & ~gone[e["dst"]]
        count = lambda rows: sum(np.bincount(e[end][rows], minlength=len(self.nodes)) for end in ("src", "dst"))
        return np.where(count(rows) > 0, count(rows & e["counts"] & (e["src"] != e["dst"])), -1)

    def fits(self, name, without):
        """Whether a night has just the degrees of its files without these people. Those who were erased since may be hidden."""
        degrees = self.table(name)[0]
        return ((degrees == self.degrees(self.files(name), without)) | self.victims & (degrees < 0)).all()


class History(World):
    def __init__(self, out):
        super().__init__(out)
        self.entries = [json.loads(line) for line in Path(out, "history.jsonl").read_text().splitlines()]

    def of(self, *kinds):
        return [e for e in self.entries if e["kind"] in kinds]

    def answered(self, *kinds):
        return [e for e in self.of(*kinds) if e.get("answer")]

    def scans(self):
        """The first reading of each ID."""
        return {e["run"]: e["answer"] for e in self.answered("scan")[::-1]}

    def night_of(self, run):
        return next((e["answer"]["night"] for e in self.answered("open", "scan") if e["answer"]["run"] == run), run.split(".")[0])

    def erased(self, by):
        """Those whose erasure had been confirmed by then."""
        return [id for e in self.of("erase") if e["exit"] == 0 and e["end"] < by for id in e["ids"]]

    def asked_to_erase(self, by):
        return [id for e in self.of("erase") if e["start"] < by for id in e["ids"]]

    def said_to_be_gone(self, status):
        return {id for e, said in zip(self.of("erase"), status["erasures"]) if status["finished"] or said["left"] != "ids" for id in e["ids"]}

    def outages(self, grace=45):
        return [(e["start"], e["healed"] + grace) for e in self.of("fault") if not e["single"]] + [(e["start"], e["end"] + grace) for e in self.of("restore")]

    def calm_for(self, seconds, before):
        """The latest time since which there had been so many seconds without an outage."""
        at = before - seconds
        for start, end in sorted(self.outages(), reverse=True):
            if start < at + seconds and end > at:
                at = start - seconds
        return at

    def pins(self):
        """When a run was surely pinned."""
        for e in self.of("pin", "restore"):
            if e["exit"] == 0 and e.get("pinned", True):
                yield e, e["end"], min((u["start"] for u in self.of("unpin") if u["start"] > e["end"]), default=np.inf)

    def switches(self):
        """(start, end, the nights that it may have made current, whether it surely did)."""
        for e in self.of("night", "promote", "rollback", "pin", "restore"):
            if targets := {self.night_of(run) for run in e.get("expected") or [e["run"]] if run}:
                is_step = e["kind"] == "night" and e["run"] not in targets
                if not is_step and not (e["kind"] == "night" and e["exit"] == 3 and "held" in e["output"].splitlines()[-1]):
                    yield e["start"], e["end"], targets, e["exit"] == 0

    def places(self):
        """(entry, place, what it held) for every output that was seen with its mark."""
        return [(e, place, found) for e in self.entries for place, found in (e.get("outputs") or {}).items()]


def rule(function):
    RULES.append(function)
    return function


def brief(e):
    return f"{e['kind']} by {e.get('who', 'op')} at {e['end']:.1f}"


def overlaps(e, spans):
    return any(start < e["end"] and e["start"] < end for start, end in spans)


@rule
def each_node_is_there_once_and_each_row_counts_once(h):
    """M1, M2, M5"""
    seen = set()
    for e in h.answered("scan"):
        found = e["answer"]
        if found["strays"] or not found["unit"]:
            yield f"{brief(e)}: {found}"
        if found["table"] not in seen:
            seen.add(found["table"])
            asked, files, degrees = h.asked_to_erase(e["end"]), h.files(found["table"]), h.table(found["table"])[0]
            if found["run"] == found["night"]:
                is_right = any(h.fits(found["table"], asked[:k]) for k in range(len(asked) + 1)) and (degrees[~h.mask(asked) & h.victims] >= 0).all()
            else:  # A step may count the rows of those who were erased since its night, or not.
                is_right = ((degrees <= h.degrees(files)) & (degrees >= h.degrees(files, asked))).all()
            if not is_right:
                yield f"{brief(e)}: {found['run']} has not the degrees of its files"


@rule
def a_night_has_the_files_of_its_moment(h):
    """M2"""
    scans = h.scans()
    for e in h.of("night"):
        if found := scans.get(e["run"]):
            has = set(np.flatnonzero(h.files(found["table"])).tolist())
            if not {f["number"] for f in h.of("file") if f["end"] < e["start"]} <= has <= {f["number"] for f in h.of("file") if f["start"] < e["end"]}:
                yield f"{brief(e)}: {e['run']}"


@rule
def one_id_has_one_content(h):
    """M1, M7, M18"""
    scans = h.scans()
    for e in h.answered("scan"):
        if (pair := (scans[e["run"]], e["answer"])) and pair[0]["table"] != pair[1]["table"] or pair[0]["digest"] != pair[1]["digest"]:
            a, b = (h.table(each["table"]) for each in pair)
            if pair[0]["digest"] != pair[1]["digest"] or ((a != b).any(0) & ~(h.victims & ((a[0] < 0) | (b[0] < 0)))).any():
                yield f"{brief(e)}: {e['run']} has changed"
    for e in h.answered("served"):
        if found := scans.get(e["answer"]["run"]):
            table = h.table(found["table"])
            if wrong := [h.nodes[n] for n, *row in e["answer"]["nodes"] if row != table[:, n].tolist() and not (h.victims[n] and -1 in (row[0], table[0, n]))]:
                yield f"{brief(e)}: {wrong[:3]} are not as in {found['run']}"


@rule
def a_step_moves_only_what_its_rows_touch(h):
    """M5, M6"""
    scans = h.scans()
    for step in scans.values():
        if step["run"] != step["night"] and (night := scans.get(step["night"])):
            before, after = h.files(night["table"]), h.files(step["table"])
            rows, still = (after & ~before)[h.edges["number"]], ~h.victims
            still[h.edges["src"][rows]] = still[h.edges["dst"][rows]] = False
            if (before & ~after).any() or (h.table(night["table"]) != h.table(step["table"]))[:, still].any():
                yield f"{step['run']} against its night"


@rule
def nights_have_the_bits_of_a_calm_home(h):
    """M3, M8, M22"""
    scans = h.scans()
    for e in h.of("calm"):
        a, b = h.table(e["answer"]["table"]), h.table(scans[e["run"]]["table"])
        if e["answer"]["digest"] != scans[e["run"]]["digest"] or (a != b)[:, ~h.victims].any():
            yield f"{e['run']}: {scans[e['run']]['digest']}, and calmly {e['answer']['digest']}"


@rule
def readers_get_the_current_night(h):
    """M1, M15, M20"""
    switches, reads = list(h.switches()), [(e["start"], e["end"], {e["answer"]["night"]}, True) for e in h.answered("open")]
    for start, end, (night,), _ in reads:
        other = max((s for s, e, nights, sure in switches + reads if sure and e < start and night not in nights), default=0)
        if not any(night in nights and s < end and e > other for s, e, nights, _ in switches):
            yield f"an open at {end:.1f} gave {night}"


@rule
def steps_never_go_back_by_themselves(h):
    """M7"""
    scans, backs = h.scans(), [(e["start"], e["end"]) for e in h.of("rollback", "pin", "restore") if e["kind"] != "pin" or e["run"]]
    for kinds, lag in (("open",), 0), (("served", "searched"), SERVER_LAG):
        reads = [(e, scans[e["answer"]["run"]]) for e in h.answered(*kinds) if e["answer"]["run"] in scans]
        for n, (e, now) in enumerate(reads):
            for earlier, then in reads[max(0, n - 12):n]:
                if earlier["end"] < e["start"] and then["night"] == now["night"] and (h.files(then["table"]) & ~h.files(now["table"])).any():
                    if not overlaps(dict(start=h.calm_for(lag, earlier["start"]) if lag else earlier["start"], end=e["end"]), backs):
                        yield f"{brief(e)}: {now['run']} after {then['run']}"
                        break


@rule
def followers_lose_no_row(h):
    """M9"""
    for e in h.of("caught_up"):
        if not e["run"]:
            yield f"{brief(e)}: files {e['lacks'][:8]} were not read within the patience"
    for e in h.of("follow"):
        if not e["killed"] and not overlaps(dict(start=e["end"] - 1, end=e["end"]), h.outages()):
            yield f"{brief(e)}: exit {e['exit']}: {e['output'][-200:]}"


@rule
def the_server_follows(h):
    """M18"""
    opens, scans = h.answered("open"), h.scans()
    for e in h.answered("served", "searched"):
        since, run = h.calm_for(SERVER_LAG, e["start"]), e["answer"]["run"]
        lately = [o["answer"] for o in opens if since - 5 < o["end"] and o["start"] < e["end"] + 5]
        if run in scans and lately and not overlaps(e, [(n["start"], n["end"] + 2 * SERVER_LAG) for n in h.of("night", "promote")]):
            if not any(o["night"] == scans[run]["night"] and scans.get(o["run"], scans[run])["files"] <= scans[run]["files"] for o in lately):
                yield f"{brief(e)}: still {run}"
        if e["answer"].get("doubled") or -1 in e["answer"].get("offered", ()):
            yield f"{brief(e)}: a search offers a node twice, or one that never was"


@rule
def a_pin_holds(h):
    """M16, M20"""
    for pin, start, end in h.pins():
        runs = {e["answer"]["run"] for e in h.answered("open") if start < e["start"] and e["end"] < end}
        if len(runs | ({pin["run"]} if pin["kind"] == "pin" and pin["run"] else set())) > 1:
            yield f"{brief(pin)}: readers got {sorted(runs)}"
        for e in h.of("night"):
            if start < e["start"] and e["end"] < end and e["exit"] != 3:
                yield f"{brief(e)}: exit {e['exit']} under a pin"
    for e in h.of("refused"):
        if e["exit"] != 2 and not (e["exit"] != 0 and overlaps(e, h.outages())):
            yield f"{brief(e)}: exit {e['exit']} under a pin"


@rule
def the_erased_are_hidden_at_once_and_for_good(h):
    """M10, M11"""
    present = lambda name, ids: [h.nodes[n] for n in np.flatnonzero(h.mask(ids) & (h.table(name)[0] >= 0))]
    for e in h.answered("scan"):
        if found := present(e["answer"]["table"], h.erased(e["opened"])):
            yield f"{brief(e)}: {e['run']} has {found}"
    for e in h.answered("served", "searched"):
        mask = h.mask(h.erased(h.calm_for(SERVER_LAG, e["start"])))
        if found := [h.nodes[n] for n in e["answer"].get("offered") or [n for n, degree, _ in e["answer"].get("nodes", ()) if degree >= 0] if mask[n]]:
            yield f"{brief(e)}: {e['answer']['run']} has {found}"
    began, scans = {e["run"]: e["start"] for e in h.of("night")}, h.scans()
    for place, found in {place: present(held["table"], h.erased(began[place.split("/")[-1]])) for _, place, held in h.places()}.items():
        if found:
            yield f"{place} has {found}"
    for e in h.of("night"):
        if (found := scans.get(e["run"])) and found["night"] == e["run"]:
            asked = h.asked_to_erase(e["end"])
            if not any(h.fits(found["table"], asked[:k]) for k in range(len(h.erased(e["start"])), len(asked) + 1)):
                yield f"{e['run']} counts rows of the erased"


@rule
def what_is_left_of_the_erased_is_named(h):
    """M12"""
    for e in h.of("look", "search"):
        erased, named = h.erased(e.get("start", e["end"])), {each["name"].split("shop/")[-1] for each in e["status"]["holders"]}
        for place, found in e["outputs"].items():
            if (h.table(found["table"])[0, h.mask(erased)] >= 0).any() and place not in named:
                yield f"{brief(e)}: {place} has erased ids, and is not named"
        if sum(each["nodes"] for each in e["status"]["erasures"]) < len(erased):
            yield f"{brief(e)}: an erasure is not listed"
        for name, ids in e.get("found", {}).items():
            if left := sorted(set(ids) & h.said_to_be_gone(e["status"])):
                yield f"{name} has {left[:2]}, whose ids are said to be gone"


@rule
def outputs_hold_their_runs(h):
    """M13"""
    scans, tops, seen = h.scans(), {e["run"]: e["top"] for e in h.of("calm") if e["top"]}, set()
    for e, place, found in h.places():
        _, name, run = place.split("/")
        if (place, found["table"]) not in seen and (right := (scans if name == "features" else tops).get(run)):
            seen.add((place, found["table"]))
            a, b = h.table(found["table"]), h.table(right["table"])
            if found["strays"] or ((a != b).any(0) & ~(h.mask(h.asked_to_erase(e["end"])) & ((a[0] < 0) | (b[0] < 0)))).any():
                yield f"{brief(e)}: {place} is not its run"
    for e in h.of("changes"):
        old, new, changes = (h.table(each["table"]) for each in (scans[e["since"]], scans[e["run"]], e["answer"]))
        if (np.where(changes[0] == -1, old, np.where(changes[0] == -2, -1, changes)) != new).any():
            yield f"{brief(e)}: {e['since']} with its changes is not {e['run']}"


@rule
def each_night_gets_its_outputs_and_only_live_ones_are_offered(h):
    """M13, M14"""
    upgraded = max((e["end"] for e in h.of("upgrade")), default=h.of("night")[0]["end"])
    due = [e for e in h.of("night", "promote") if e["exit"] == 0 and e["start"] > upgraded and h.night_of(e["run"]) == e["run"]]
    for e in due:
        if lacks := {f"outputs/{name}/{e['run']}" for name in ("features", "top")} - set(e["outputs"]):
            yield f"{brief(e)}: exit 0 without {sorted(lacks)}"
    for e in h.of("look"):
        own = f"outputs/features/{e['night']}"
        if e["latest"] not in (None, own) or e["latest"] and own not in e["outputs"]:
            yield f"{brief(e)}: --latest gives {e['latest']} while {e['night']} is current"
        last = max(h.of("night", "promote", "rollback", "pin", "restore"), key=lambda s: s["end"] * (s["end"] < e["start"]))
        if last in due and last["run"] == e["night"] and not e["latest"]:
            yield f"{brief(e)}: --latest gives nothing for {e['night']}"
        for each in e["listed"]:
            if each["live"] and each["name"] in ("features", "top"):
                if each["place"] not in e["outputs"]:
                    yield f"{brief(e)}: {each['place']} is called live, and has no mark"
                if each["run_id"] > e["night"]:
                    yield f"{brief(e)}: {each['place']} is called live, though readers have gone back to {e['night']}"
        if sum(each["live"] and each["name"] == "features" for each in e["listed"]) > h.of("begin")[0]["keep"] and last in due:
            yield f"{brief(e)}: more outputs are live than are to be kept"


@rule
def no_mark_follows_a_rollback(h):
    """M14"""
    for e in h.of("rollback", "pin"):
        if e["exit"] == 0 and (e["kind"] == "rollback" or e["run"]):
            targets = [h.night_of(run) for run in e.get("expected") or [e["run"]]]
            left = {n["run"] for n in h.of("night") if n["start"] < e["start"] and n["run"] > max(targets)}
            for place in {place for seen, place, _ in h.places() if seen["end"] > e["end"] and place.split("/")[-1] in left} - set(e["marked"]):
                yield f"{place} was marked after the {brief(e)}"


@rule
def one_fault_fails_nobody(h):
    """M4, M17, M21"""
    for e in h.of("open", "scan", "close", "served", "searched"):
        if "error" in e and not overlaps(e, h.outages()):
            yield f"{brief(e)}: {e['error']}"
    for e in h.of("night", "promote", "erase", "rollback", "pin", "unpin", "export", "backup", "restore", "verify", "adopt"):
        own = [(e["start"], e["end"] + 45)] if e["kind"] == "restore" else []
        excused = overlaps(e, [span for span in h.outages() if span not in own])
        may_be_held = e["kind"] == "night" and (e.get("races") or overlaps(e, [span for _, *span in h.pins()]))
        if e["failures"] and not excused:
            yield f"{brief(e)}: {e['failures'][0]}"
        elif e["exit"] != 0 and not (e["exit"] == 3 and may_be_held) and not (excused and len(e["failures"]) == 1):
            yield f"{brief(e)}: exit {e['exit']}: {e['output'][-300:]}"


@rule
def copies_are_made_again(h):
    """M19"""
    for e in h.of("fault"):
        if e.get("lacks") or e["verify"] != 0:
            yield f"after {e['name']}: {e.get('lacks') or e['output'][-300:]}"


@rule
def enough_evidence(h):
    for e in h.of("broken"):
        yield f"the recorder broke: {e['what'][-400:]}"
    for what, count in figures(h).items():
        if not count and what != "errors":
            yield f"no {what}"


def figures(h):
    scans, done = h.scans().values(), lambda kind: sum(e["exit"] == 0 for e in h.of(kind))
    erased = set(h.erased(np.inf))
    return {"faults": len(h.of("fault")), "faults of followers": len(h.of("follower_fault")), "upgrades": len(h.of("upgrade")),
            "nights": sum(s["run"] == s["night"] for s in scans), "nights repeated calmly": len(h.of("calm")), "steps read": sum(s["run"] != s["night"] for s in scans),
            "outputs read": len({place for _, place, _ in h.places()}), **{f"{kind}s": done(kind) for kind in ("erase", "pin", "rollback", "restore")},
            "scans": len(h.answered("scan")), "answers of the server": len(h.answered("served", "searched")), "errors": sum("error" in e for e in h.entries),
            "ids that are said to be gone, and were sought in every byte": sum(len(h.said_to_be_gone(e["status"])) for e in h.of("search")),
            "unerased ids that this search found": len({id for e in h.of("search") for ids in e["found"].values() for id in ids} - erased)}


if __name__ == "__main__":
    history, broken = History(sys.argv[1]), 0
    for each in RULES:
        found = list(each(history))
        broken += bool(found)
        print("BROKEN" if found else "ok    ", each.__name__, f"({len(found)})" * bool(found), *(f"\n         {line}" for line in found[:5]))
    print(figures(history))
    sys.exit(bool(broken))
