"""python check.py OUT. Holds a record of this folder's record.py against ../../PROMISES-2.md. Exits 1 if a rule is broken."""
import gzip, json, math, re, sys
from collections import Counter, defaultdict
from pathlib import Path

READS = ("open", "vectors", "recommend", "scan", "served")


def load(out):
    text = lambda name: (out / name).read_text() if (out / name).exists() else gzip.decompress((out / f"{name}.gz").read_bytes()).decode()
    return list(map(json.loads, text("history.jsonl").splitlines())), json.loads(text("truth.json"))


class History:
    def __init__(self, entries, truth):
        self.entries, self.truth = entries, truth
        self.kinds, self.broken, self.seen = defaultdict(list), defaultdict(list), defaultdict(list)
        for e in sorted(entries, key=lambda e: e["end"]):
            self.kinds[e["kind"]].append(e)
        self.begin, self.finish, self.faults = self.of("begin")[0], (self.of("finish") or [None])[0], self.of("fault")
        self.asked = {e["request"]["run"]: e["request"] | dict(at=e["end"]) for e in self.of("submit")}
        self.currents = [(e["start"], e["end"], e["answer"]["run"]) for e in self.answered("open")]
        for e in self.answered("runs", "status"):
            for s in e["answer"] if e["kind"] == "runs" else [e["answer"]]:
                self.seen[s["run"]].append((e["start"], e["end"], s))
                self.currents += [(e["start"], e["end"], s["run"])] * s["current"]

    def of(self, *kinds):
        return [e for kind in kinds for e in self.kinds[kind]]

    def answered(self, *kinds):
        return [e for e in self.of(*kinds) if "answer" in e]

    def first(self, run, *states):
        return min((end for _, end, s in self.seen[run] if s["state"] in states), default=math.inf)

    def last(self, run, *states):
        return max((start for start, _, s in self.seen[run] if s["state"] in states), default=self.asked[run]["at"])

    def no_bucket(self, e, slack=5):
        return any(f["node"] == "bucket" and f["name"] != "loss:bucket" and f["start"] < e["end"] and e["start"] < f["healed"] + slack for f in self.faults)

    def bad(self, rule, when, what):
        note = next((n for n in reversed(self.of("note")) if n["end"] <= when), None)
        self.broken[rule].append(f"at {when - self.begin['end']:.0f} s" + (f" ({when - note['end']:.0f} s after {note['what']})" if note else "") + f": {what}")


def same_list(a, b):
    return len(a) == len(b) and all(x[0] == y[0] and abs(x[1] - y[1]) < 1e-4 for x, y in zip(a, b))


def answers(h):
    for run, right in h.truth.items():
        if any(right[key] != right["input"][key] for key in right["input"]) or not right["unit"]:
            h.bad("Q2 Q71 Q100 nodes and degrees are the window's", h.asked[run]["at"], run)
        for _, end, s in h.seen[run]:
            if s.get("digest") not in (None, right["digest"]) or s["state"] in ("published", "held") and s["continues"] != right["continues"]:
                h.bad("Q5 Q7 Q48 Q78 the bits of a calm run with no cache", end, f"{run} {h.asked[run]}")
                break
    for e in h.answered("vectors", "recommend", "scan", "served", "delivery", "changes", "backup", "table"):
        q, a = e["request"], e["answer"]
        run, a = (a["run"], a.get("found", a)) if e["kind"] in ("served", "backup") else (q["run"], a)
        if right := h.truth.get(run):
            if not (a == [right["probes"][q["type"]][n] for n in q["at"]] if "at" in q else same_list(a, right["best"][q["shopper"]]) if "shopper" in q
                    else a == right.get("table", a) if e["kind"] == "table" else all(a[k] == right[k] for k in ("count", "bits", "degrees")) and not a.get("verify")):
                h.bad("Q1 Q101 Q111 Q118 Q120 Q124 Q130 answers are right", e["end"], f"{e['kind']} of {run}: {a}")


def errors_of_readers(h):
    for e in h.of("open", "runs", "status", "vectors", "recommend", "scan", "served", "close"):
        run, error = e["request"].get("run"), e.get("error")
        was_current = max((start for start, _, each in h.currents if each == run), default=0) if error else 0
        if not error or "holds no run yet" in error and e["start"] < h.first("n000", "running") or e["kind"] == "status" and "there is no run" in error or h.no_bucket(e, 15):
            continue
        if e["who"] == "r0" and run and e["end"] > was_current + h.begin["keep_seconds"]:
            continue
        h.bad("Q55 Q77 Q97 Q125 readers are served", e["end"], f"{e['kind']} of {run} by {e['who']}: {error}")


def order(h):
    switches = [(h.last(run, "running"), h.first(run, "published"), run, True) for run in h.asked if h.first(run, "published") < math.inf == h.first(run, "held")]
    for e in h.of("promote", "rollback"):
        said = re.search(r"run (\S+) is current", e["output"])
        switches += [(e["start"], e["end"] + (0 if said else 60), said[1] if said else e["request"].get("run"), bool(said))] * (bool(said) or e["exit"] != 2)
    certain = sorted([s[:3] for s in switches if s[3]] + h.currents, key=lambda c: c[1])
    for start, end, run in h.currents:
        made = [s[1] for s in switches if s[2] in (run, None) and s[0] <= end]
        if not made and h.finish or made and (later := next((c for c in certain if c[2] != run and max(made) < c[0] and c[1] < start), None)):
            h.bad("Q1 Q52 Q67 readers never go back", end, f"{run} was given as current")
    for who in ("r0", "r1"):
        answers = [e for e in h.answered("served") if e["who"] == who]
        for before, e in zip(answers, answers[1:]):
            run = e["answer"]["run"]
            if run < before["answer"]["run"] and not any(r["start"] < e["end"] < r["end"] + 120 for r in h.of("rollback")):
                h.bad("Q124 the server never goes back", e["end"], run)
            since = max((end for start, end, each in h.currents if each == run and start < e["end"]), default=e["start"])
            if e["start"] - since > 45 and not h.no_bucket(e, 45):
                h.bad("Q126 the server follows", e["end"], f"{who} gave {run} {e['start'] - since:.0f} s after it was last current")
    for e in h.answered("runs"):
        if sum(run["current"] for run in e["answer"]) != 1 and e["start"] > h.first("n000", "published"):
            h.bad("Q1 one run is current", e["end"], e["answer"])


def runs(h):
    tasks = defaultdict(list)
    for task in h.of("task"):
        tasks[task["run"]].append(task)
    for run, request in h.asked.items():
        for state in ("published", "held", "refused", "cancelled"):
            by = h.first(run, state)
            if later := [(end, s["state"]) for start, end, s in h.seen[run] if start > by and s["state"] != state and (state, s["state"]) != ("held", "published")]:
                h.bad("Q19 Q69 outcomes are final", later[0][0], f"{run} was {state} and is {later[0][1]}")
        saved, whole = {}, {}
        for start, end, s in sorted(h.seen[run], key=lambda each: each[1]):
            if "saved" in s and s["state"] not in ("cancelled", "refused"):
                if set(saved) - set(s["saved"]):
                    h.bad("Q3 Q10 Q49 Q70 saved stays saved", end, f"{run} ({s['state']}) lost {set(saved) - set(s['saved'])}")
                saved, whole = dict.fromkeys(s["saved"], end) | saved, dict.fromkeys(s["whole"] or (), end) | whole
        over = min([h.first(run, "failed", "refused")] + [e["start"] for e in h.of("cancel") if e["request"]["run"] == run])
        for task in tasks[run]:
            if task["step"] == "train" and task["end"] > saved.get(task["number"], math.inf):
                h.bad("Q4 Q12 saved is not trained again", task["end"], f"{run} partition {task['number']} on {task['worker']}")
            guard = dict(parse="collect", route="collect", collect="collect", assign="pack", pack="pack", last_stitch="last_stitch").get(task["step"])
            if whole.get(guard, math.inf) + 5 < task["end"] < over:
                h.bad("Q47 checkpoints hold", task["end"], f"{run} {task['step']} {task['number']} on {task['worker']}, {task['end'] - whole[guard]:.0f} s after {guard}")
        met = {f["name"] for f in h.faults if f["start"] < h.first(run, "published", "held") and request["at"] < f["healed"] + 30}
        if (redone := max((s.get("redone") or 0 for _, _, s in h.seen[run]), default=0)) and met <= {"term:worker"} and "deadline" not in request:
            h.bad("Q46 no work is repeated after a drain, or with no fault", request["at"], f"{run} redid {redone}; it met {met}")
        if "max-alignment-error" in request and h.first(run, "published", "held") < math.inf or "max-alignment-error" not in request and h.first(run, "refused") < math.inf:
            h.bad("Q6 Q65 the gate", request["at"], run)
        for reason in {s["reason"] for _, _, s in h.seen[run] if s["state"] == "failed" and "reason" in s}:
            if not ("deadline" in request and "deadline" in reason):
                h.bad("Q8 Q48 runs do not fail", h.first(run, "failed"), f"{run}: {reason}")
        for reason in {s["reason"] for _, _, s in h.seen[run] if s["state"] == "held" and "reason" in s}:
            if not (request.get("no-promote") or request.get("backfill") or h.truth.get(run, dict(held=1))["held"] or "rollback" in reason):
                h.bad("Q60 Q65 sound nights are not held", h.first(run, "held"), f"{run}: {reason}")
        if request.get("backfill") and (h.first(run, "published") < math.inf or h.truth.get(run, {}).get("continues", request["after"]) != request["after"]):
            h.bad("Q72 Q73 backfills", request["at"], run)
        if h.finish and run in h.finish["places"] and h.first(run, "published") == math.inf and not request.get("backfill"):
            h.bad("Q114 only published runs are exported", request["at"], run)


def commands(h):
    for e in h.of("run"):
        q, told = e["request"], re.search(r"^(published|held) run |^error: run \S+ (refused|failed|cancelled):", e["output"], re.M)
        told, is_left = told and (told[1] or told[2]), "rolled back" in e["output"]
        right = dict(published=3 * is_left, held=0 if q.get("no-promote") or q.get("backfill") else 3, refused=3, cancelled=1, failed=1).get(told)
        if e["exit"] != right and not e["signalled"] and not (told == "held" and "in place of" in e["output"]):
            h.bad("Q48 Q57 exit codes", e["end"], f"{q['run']} exited {e['exit']}: {e['output'][-300:]!r}")
        if told in ("published", "held", "refused", "cancelled") and h.last(q["run"], "running", "failed") > e["end"]:
            h.bad("Q19 Q37 commands say what happened", e["end"], f"{q['run']} was told {told}")
    for e in h.of("run", "promote"):
        q = e["request"]
        if e["exit"] == 0 and e["marked"] is not None and q["run"] not in e["marked"] and not q.get("no-promote"):
            h.bad("Q115 exit 0 means exported", e["end"], f"{e['kind']} {q['run']}: {e['output'][-200:]!r}")
    for e in h.of("cancel", "promote", "rollback", "table", "changes", "backup", "verify"):
        # A machine that failed while the run lasted may have kept its scratch.
        left = e["exit"] == 1 and "may have its scratch" in " ".join(e["output"].split()) and any(
            f["node"] != "bucket" and f["start"] < e["end"] and h.asked[e["request"]["run"]]["at"] < f["healed"] for f in h.faults)
        if e["exit"] != 0 and not e["signalled"] and not left and not (e["exit"] == 2 and e["kind"] == "cancel" or e["exit"] == 1 and h.no_bucket(e)):
            h.bad("Q8 Q122 Q130 Q140 commands succeed", e["end"], f"{e['kind']} exited {e['exit']}: {e['output'][-300:]!r}")
        if e["kind"] == "cancel" and (e["exit"] == 0 or left) and (h.first(e["request"]["run"], "published", "held") < math.inf or h.last(e["request"]["run"], "running") > e["end"]):
            h.bad("Q69 cancel", e["end"], e["request"]["run"])
        if e["kind"] in ("table", "changes") and e["exit"] == 0 and e["marked"] == []:
            h.bad("Q115 exit 0 means exported", e["end"], e["kind"])
        if e["kind"] == "rollback" and e["exit"] == 0 and h.finish and e["marked"] is not None:
            to = re.search(r"run (\S+) is current", e["output"])[1]
            for run in set(h.finish["exports"]) - set(e["marked"]):
                if to < run and h.asked[run]["at"] < e["start"]:
                    h.bad("Q117 no mark after a rollback", e["end"], run)
    for e in h.of("run", "cancel", "promote", "rollback", "table", "changes", "backup", "verify"):
        if "Traceback" in e["output"] or re.search(r'^  File "', e["output"], re.M):
            h.bad("(no promise) tracebacks", e["end"], f"{e['kind']} exited {e['exit']}: {e['output'][-200:]!r}")


def the_end(h):
    for f in h.faults:
        if f.get("got_through") is False or not f.get("got_through") and not f.get("after"):
            h.bad("Q8 Q20 Q22 Q25 Q48 runs get through", f["start"] + 1, f)
    if h.finish and (h.finish["left"] or any("scratch" in space or "checkpoint" in space for space in h.finish["spaces"])):
        h.bad("Q51 Q54 nothing is left", h.finish["end"], (h.finish["left"], h.finish["spaces"]))
    for run, found in (h.finish or dict(exports={}))["exports"].items():
        if run in h.truth and found["bits"] != h.truth[run]["bits"]:
            h.bad("Q111 Q112 exports stay whole", h.finish["end"], run)
    for e in h.of("broken"):
        h.bad("the recorder broke", e["end"], e["what"][-400:])


def evidence(h):
    counts = {kind: len(h.answered(kind)) for kind in (*READS, "delivery")} | {kind: len(h.of(kind)) for kind in ("fault", "task", "finish")}
    counts |= {f"calm twin of {run}": run in h.truth for run in h.asked if h.first(run, "published", "held") < math.inf}
    counts |= {f"calm table of {e['request']['run']}": "table" in h.truth.get(e["request"]["run"], {}) for e in h.answered("table")}
    for what, count in counts.items():
        if not count:
            h.bad("enough evidence", h.begin["end"], f"no {what}")


def check(entries, truth):
    h = History(entries, truth)
    for rules in (answers, errors_of_readers, order, runs, commands, the_end, evidence):
        rules(h)
    return h


if __name__ == "__main__":
    h = check(*load(Path(sys.argv[1])))
    for rule, found in h.broken.items():
        print(f"BROKEN {rule}: {len(found)}", *(f"    {each[:600]}" for each in found[:8]), sep="\n")
    print(f"seed {h.begin['seed']}, {h.begin['engine']}: {max(e['end'] for e in h.entries) - h.begin['end']:.0f} s, {len(h.faults)} faults, {len(h.asked)} runs "
          f"({len(h.truth)} compared), {len(h.of(*READS))} reads, {dict(Counter(e['kind'] for e in h.entries if 'exit' in e))}; {len(h.broken)} rules broken")
    sys.exit(bool(h.broken))
