"""Plants the bugs named in PLANTED_BUGS, in any Python process that has this folder on its path."""

import os
import secrets
import shutil
import sys
import time
from importlib.machinery import PathFinder
from pathlib import Path

import dead_links
import stepped_clock


def one_copy(replicated):
    replicated.Ring.copies = property(lambda _: 1, lambda *_: None)


def ignores_zones(placement):
    placement.Ring.zone_of = lambda _, node: node


def never_steps_down(election):
    election.Term.alive = True


def believes_that_it_leads(ledger):
    ledger.Ledger.is_leader = lambda *_: True


def sees_the_end_late(driver):
    """Otherwise a driver that wakes may see that its run is over before it has anything to commit."""
    watch = driver.Driver._watch

    def late(self):
        try:
            watch(self)
        finally:
            time.sleep(5)

    driver.Driver._watch = late


def commits_unfenced(module):
    catalog = getattr(module, "EtcdCatalog", None) or module.BucketCatalog
    commit = catalog.commit

    def unfenced(self, *, expect, put=None, **rest):
        if "leader" not in (put or {}):  # Elections stay sound.
            expect = {key: revision for key, revision in expect.items() if key != "leader"}
        return commit(self, expect=expect, put=put, **rest)

    catalog.commit = unfenced


def permits_anything(permits):
    permits.Permits.allow = lambda *_: True


def publishes_in_two_steps(ledger):
    change = ledger.Ledger.change

    def record_then_pointer(self, stored, *, make_current=False, **rest):
        changed = change(self, stored, **rest)
        if changed and make_current:
            time.sleep(2)  # As if the coordinator had stalled here.
            self.catalog.commit(expect={}, put={ledger.CURRENT: stored.record.id.encode()})
        return changed

    ledger.Ledger.change = record_then_pointer


def training_with(settings):
    def plant(executor):
        run = executor.Executor._run

        def altered(self, request, *rest):
            if request.task.step == "train":
                changed = request.spec.settings.model_copy(update=settings())
                request = request.model_copy(
                    update={"spec": request.spec.model_copy(update={"settings": changed})}
                )
            return run(self, request, *rest)

        executor.Executor._run = altered

    return plant


def forgets_receipts(schedule):
    schedule.Schedule.resume = lambda *_: None


def cancels_nothing(ledger):
    ledger.Ledger.cancel = lambda self, run_id: self.run(run_id)


def frees_nothing(retention):
    retention.free_cancelled = lambda *_: None


def never_holds(promotion):
    promotion.reason_to_hold = lambda *_: None


def forgets_rollbacks(ledger):
    ledger.Ledger.last_rollback = lambda self: 0


def rolls_back_by_age(ledger):
    def before_current(self):
        current = self.current()
        return [run for run in self.runs() if run.state == "published" and run.order < current.order][-1]

    ledger.Ledger.before_current = before_current


def counts_runs_of_any_kind(retention):
    retention._spared = lambda runs, _, succession, keep: {
        *(run.id for run in runs[-keep:]),
        *succession[-1:],
    }


def obeys_any_catalog(ownership):
    ownership.Stamp.check = lambda *_: None


def sweeps_the_unknown(orphans):
    orphans._is_accounted_for = lambda *_: True


def founds_unasked(starting):
    starting.Evidence.objection_to_founding = lambda *_: None


def blames_the_run(dispatcher):
    def fail(self, attempt, failure, *_, **__):
        raise dispatcher.GraphquiltError(failure.message)

    dispatcher.Dispatcher._on_failure = fail


def never_races(racing):
    racing.Racer._place_duplicate = lambda *_: None


def never_sees_a_hang(hangs):
    hangs.HangDetector.judge = lambda *_: None


def fails_other_versions(driver):
    def fail(self):
        raise driver.GraphquiltError("another code version")

    driver.Driver._require_version = fail


def trusts_workers_clocks(schedule):
    succeeded = schedule.Schedule._on_success

    def timed_across_machines(self, task, machine, done):
        cost = done.cost.model_copy(update={"seconds": time.time() - done.cost.started})
        succeeded(self, task, machine, done.model_copy(update={"cost": cost}))

    schedule.Schedule._on_success = timed_across_machines


def exports_held_runs(records):
    is_due = records.ExportRecord.is_due
    records.ExportRecord.is_due = lambda self, run: run.state == "held" or is_due(self, run)


def drops_a_shard(writer):
    write_files = writer.Writer._write_files

    def without_the_first(self, files):
        if self._export.with_run:
            del files[0]
        return write_files(self, files)

    writer.Writer._write_files = without_the_first


def replaces_exports(places):
    find_claim = places.find_claim

    def prepare(options, run_id):
        place = places.open_place(options.place)
        place.create()
        if (found := find_claim(place)) and found.run_id != run_id:
            shutil.rmtree(options.place)
            place.create()

    places.prepare = prepare


def never_waits_for_the_export(client):
    wait = client.ExportClient.wait
    client.ExportClient.wait = lambda self, export: (
        export.model_copy(update={"state": "complete"}) if export.with_run else wait(self, export)
    )


def marks_slowly(tasks):
    mark = tasks._mark
    tasks._mark = lambda *arguments: (time.sleep(3), mark(*arguments))[1]  # As if the place were far away.


def never_relays(connections):
    connections.StoreConnections._find_routes = lambda *_: None


def checks_no_section(formats):
    formats.open_section = lambda ref, index, stored: (
        stored[: -formats.SECTION_CHECKSUM.size] if len(stored) else None
    )


DEPOSED_AND_UNAWARE = {
    "driver.election": never_steps_down,
    "runs.ledger": believes_that_it_leads,
    "driver.driver": sees_the_end_late,
}
BUGS = {
    "one-copy": {"storage.transport.replicated": one_copy},
    "no-zones": {"storage.transport.placement": ignores_zones},
    "no-fencing": DEPOSED_AND_UNAWARE | {"storage.catalog.etcd": commits_unfenced},
    "no-bucket-fencing": DEPOSED_AND_UNAWARE | {"storage.catalog.bucket_catalog": commits_unfenced},
    "no-permits": {"driver.permits": permits_anything},
    "two-steps": {"runs.ledger": publishes_in_two_steps},
    "unseeded": {"driver.executor": training_with(lambda: {"seed": secrets.randbits(31)})},
    "no-gate": {"driver.executor": training_with(lambda: {"max_alignment_error": float("inf")})},
    "forgetful": {"driver.schedule": forgets_receipts},
    "no-cancel": {"runs.ledger": cancels_nothing, "runs.retention": frees_nothing},
    "no-hold": {"runs.promotion": never_holds},
    "rollback-undone": {"runs.ledger": forgets_rollbacks},
    "rollback-by-age": {"runs.ledger": rolls_back_by_age},
    "eager-retention": {"runs.retention": counts_runs_of_any_kind},
    "no-owner": {"storage.catalog.ownership": obeys_any_catalog, "runs.retention": sweeps_the_unknown},
    "founds-unasked": {"cluster.membership.starting": founds_unasked},
    "blames-the-run": {"driver.dispatcher": blames_the_run},
    "waits-for-ever": {
        "driver.racing": never_races,
        "hangs": never_sees_a_hang,
    },
    "one-version": {"driver.driver": fails_other_versions},
    "wall-clock": {"driver.schedule": trusts_workers_clocks},
    "exports-held": {"runs.exporting.records": exports_held_runs},
    "short-export": {"runs.exporting.writer": drops_a_shard},
    "export-unawaited": {
        "runs.exporting.client": never_waits_for_the_export,
        "published.export.tasks": marks_slowly,
    },
    "export-replaces": {"published.export.places": replaces_exports},
    "no-relay": {"storage.transport.connections": never_relays},
    "no-checksums": {"storage.formats": checks_no_section},
}


def always_multiplexes(multiplexed):
    """This is no bug: tasks read as in a large fleet. The file MULTIPLEXED gets the time of each answer."""
    hear = multiplexed._MultiplexedCalls._hear

    def hear_and_note(calls, call, event, content):
        if event == multiplexed.Event.ANSWERED:
            with Path(os.environ["MULTIPLEXED"]).open("a") as notes:
                notes.write(f"{time.time()}\n")
        return hear(calls, call, event, content)

    multiplexed.FEWEST_STORES = 1
    multiplexed._MultiplexedCalls._hear = hear_and_note


class Planter:
    """Patches a module once it has loaded, so that no process imports more than it would have."""

    def __init__(self, patches):
        self.plants = [(f"graphquilt.{name}", plant) for patch in patches for name, plant in patch.items()]

    def find_spec(self, name, path, target=None):
        plants = [plant for module, plant in self.plants if module == name]
        if not plants:
            return None
        spec = PathFinder.find_spec(name, path, target)
        load = spec.loader.exec_module

        def load_and_plant(module):
            load(module)
            for plant in plants:
                plant(module)

        spec.loader.exec_module = load_and_plant
        return spec


bugs = [BUGS[name] for name in os.environ.get("PLANTED_BUGS", "").split()]
if os.environ.get("MULTIPLEXED"):
    bugs.append({"storage.transport.multiplexed": always_multiplexes})
sys.meta_path.insert(0, Planter([*bugs, dead_links.PLANTS] if "DEAD_LINKS" in os.environ else bugs))
if clocks := os.environ.get("STEPPED_CLOCKS"):
    stepped_clock.install(clocks)
