"""For `--lake`: a small graph gets a split for each day, and a few stores get a multiplexer, as large ones do."""
import importlib.machinery, os, sys


def named(serve):
    """So that a multiplexer can be told from the tasks beside it."""
    def run(*args):
        with open("/proc/self/comm", "w") as name:
            name.write("multiplexer")
        return serve(*args)
    return run


CHANGES = {
    "graphquilt.inputs.splits": ("split_rows", lambda _: lambda total_rows: 12_000),
    "graphquilt.storage.transport.multiplexed": ("FEWEST_STORES", lambda _: 1),
    "graphquilt.storage.transport.multiplexer": ("serve", named),
}
if "shards" in os.environ.get("OUTSIDE_SMALL", ""):
    CHANGES["graphquilt.pipeline.layout"] = "_QUICK_ROWS", lambda _: 44_000
if "tight" in os.environ.get("OUTSIDE_SMALL", ""):
    CHANGES["graphquilt.driver.driver"] = "ROOM_IN_CACHES", lambda _: 10**9


class Loader(importlib.machinery.SourceFileLoader):
    def exec_module(self, module):
        super().exec_module(module)
        name, change = CHANGES[self.name]
        setattr(module, name, change(getattr(module, name)))

    @staticmethod
    def find_spec(name, path, target=None):
        if name in CHANGES:
            spec = importlib.machinery.PathFinder.find_spec(name, path)
            spec.loader = Loader(name, spec.origin)
            return spec


sys.meta_path.insert(0, Loader)
