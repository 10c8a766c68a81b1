"""Plants the bugs named in PLANTED_BUGS, in any Python process that has this folder on its path."""

import os
import secrets
import sys
import time
from dataclasses import replace
from importlib.machinery import PathFinder


def one_copy(replicated):
    replicated.ReplicatedBlobs.copies = 1


def never_steps_down(election):
    election.Term.alive = True


def commits_unfenced(etcd):
    commit = etcd.EtcdCatalog.commit

    def unfenced(self, *, expect, put=None, **rest):
        if "leader" not in (put or {}):  # Elections stay sound.
            expect = {key: revision for key, revision in expect.items() if key != "leader"}
        return commit(self, expect=expect, put=put, **rest)

    etcd.EtcdCatalog.commit = unfenced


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
    def plant(module):
        train = module.train

        def altered(task):
            spec = task.spec.model_copy(update={"settings": task.spec.settings.model_copy(update=settings())})
            return train(replace(task, spec=spec))

        module.train = altered

    return plant


def forgets_receipts(schedule):
    begin = schedule.Schedule.__init__
    schedule.Schedule.__init__ = lambda self, run, plan, _, *rest: begin(self, run, plan, [], *rest)


BUGS = {
    "one-copy": {"storage.replicated": one_copy},
    "no-fencing": {"cluster.election": never_steps_down, "storage.etcd": commits_unfenced},
    "two-steps": {"runs.ledger": publishes_in_two_steps},
    "unseeded": {"pipeline.train": training_with(lambda: {"seed": secrets.randbits(31)})},
    "no-gate": {"pipeline.train": training_with(lambda: {"max_alignment_error": float("inf")})},
    "forgetful": {"runs.schedule": forgets_receipts},
}


class Planter:
    """Patches a module once it has loaded, so that no process imports more than it would have."""

    def __init__(self, bugs):
        self.plants = [(f"graphquilt.{name}", plant) for bug in bugs for name, plant in BUGS[bug].items()]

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


sys.meta_path.insert(0, Planter(os.environ.get("PLANTED_BUGS", "").split()))
