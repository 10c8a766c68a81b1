"""Do the tests notice when a part of the method or of the pipeline is broken on purpose?

    python -m benchmarks mutations
    python -m benchmarks mutations --only "no smoothing" --tests tests/method tests/pipeline

Each mutation replaces a few words in a copy of the source, and runs the tests that should then fail. The
tests that only pin digests or constants are left out, since they fail after an improvement too. It exits with
1 if a mutation survives, or if those tests fail without it.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from benchmarks.common import make_parser, print_table

ROOT = Path(__file__).parents[1]
NOT_OF_BEHAVIOUR = ("digests_are_those", "constants_are_those")


class Mutation(NamedTuple):
    before: str
    """This must occur exactly once in the whole source."""
    after: str
    tests: str
    """A file under tests/, or one test in it."""


MUTATIONS = {
    "no crowding in the bias": Mutation(
        before="-tuning.CROWDING *",
        after="0 *",
        tests="pipeline/test_meaning.py",
    ),
    "no large-graph weighting of negatives": Mutation(
        before="population.nodes / geometric(phase.most_nodes, phase.epochs)",
        after="np.ones(phase.epochs)",
        tests="method/test_training.py",
    ),
    "hubs share their batches with leaves": Mutation(
        before="bands * handles.TYPES",
        after="0",
        tests="method/test_training.py",
    ),
    "every batch gets as many negatives": Mutation(
        before="np.sqrt(len(arcs.heads) / arcs.nodes / self._usual_arcs)",
        after="1",
        tests="method/test_training.py",
    ),
    "no popularity in the bias": Mutation(
        before="log(1 + popularity / POPULARITY_SCALE)",
        after="0",
        tests="pipeline/test_degrees.py",
    ),
    "arcs to hubs are not damped": Mutation(
        before="(DAMPING * (1 - ",
        after="((1 - ",
        tests="method/test_neighbours.py",
    ),
    "a leaf's echo counts in full": Mutation(
        before="np.float32(tuning.ECHO)",
        after="np.float32(0)",
        tests="method/test_neighbours.py",
    ),
    "negatives ignore popularity": Mutation(
        before="tuning.MASS_EXPONENT",
        after="0.01",
        tests="method/test_neighbours.py",
    ),
    "nodes with few edges are pushed in full": Mutation(
        before="np.float32(tuning.DEGREE_OF_HALF_CONFIDENCE)",
        after="np.float32(0)",
        tests="method/test_training.py",
    ),
    "no smoothing": Mutation(
        before="np.float32(tuning.SMOOTHING)",
        after="np.float32(0)",
        tests="method/test_neighbours.py",
    ),
    "the later early stitches are thrown away": Mutation(
        before="vectors, proposals = stitched.vectors,",
        after="vectors, proposals = stitched.vectors if turn == 1 else vectors,",
        tests="pipeline/test_stitch.py",
    ),
    "the temperature never moves": Mutation(
        before="if not proposals or not proposals.arcs:",
        after="if True:",
        tests="pipeline/test_temperature.py",
    ),
    "the rotation is not applied": Mutation(
        before="multiply(model.vectors(some), rotation)",
        after="model.vectors(some)",
        tests="pipeline/test_gate.py",
    ),
    "the frame is not whitened": Mutation(
        before="_whitened(mixed) if",
        after="mixed if",
        tests="test_reference.py",
    ),
    "the cut ignores prices": Mutation(
        before="while rate > _LAST_RATE:",
        after="while False:",
        tests="pipeline/test_cut.py",
    ),
    "an arc between landmarks counts as one co-occurrence": Mutation(
        before="COOCCURRENCES_OF_AN_ARC = 16",
        after="COOCCURRENCES_OF_AN_ARC = 1",
        tests="pipeline/test_cut.py",
    ),
    "held-out anchors are told their frame vectors": Mutation(
        before="table, subgraph.anchors.informed_rows, unit(subgraph.anchors.informed_frame)",
        after="table, subgraph.anchors.rows, unit(subgraph.anchors.frame)",
        tests="pipeline/test_gate.py",
    ),
    "held-out anchors take part in the fit": Mutation(
        before="model.vectors(rows), anchors.informed_frame, np.sqrt(1 + arcs_in[rows])",
        after="model.vectors(anchors.rows), anchors.frame, np.sqrt(1 + arcs_in[anchors.rows])",
        tests="pipeline/test_gate.py",
    ),
    "the gate looks at anchors alone": Mutation(
        before="worst(error, within, to_frame, _LEAST_ERROR)",
        after="error",
        tests="pipeline/test_gate.py",
    ),
    "the gate ignores the held-out anchors": Mutation(
        before="worst(error, within, to_frame, _LEAST_ERROR)",
        after="worst(within, to_frame)",
        tests="pipeline/test_gate.py",
    ),
    "the gate ignores the seals": Mutation(
        before="_has_wrong_anchors(subgraph) or ",
        after="",
        tests="pipeline/test_gate.py",
    ),
    "a re-cut passes if one half does": Mutation(
        before="gate.worst(*errors)",
        after="min(gate.worst(*errors[:2]), gate.worst(*errors[-2:]), key=lambda error: error or 0)",
        tests="pipeline/test_gate.py",
    ),
    "the last check never refuses": Mutation(
        before="if not failed:\n            return None\n        partition",
        after="if True:\n            return None\n        partition",
        tests="pipeline/test_inspection.py",
    ),
    "a broken vector is published": Mutation(
        before="if not is_sound.all():",
        after="if False:",
        tests="pipeline/test_publish.py",
    ),
    "vectors are not counted": Mutation(
        before="if set(counts.values()) != {total}:",
        after="if False:",
        tests="pipeline/test_publish.py",
    ),
    "a retry draws other negatives": Mutation(
        before="attempt.seed, turn, task.index",
        after="attempt.seed, np.random.randint(1 << 30), task.index",
        tests="pipeline/test_publish.py",
    ),
    "a continued night forgets where nodes were": Mutation(
        before="if not task.spec.continues:  # It was given only",
        after="if True:  # It was given only",
        tests="pipeline/test_nights.py::test_nodes_stay_put_where_landmarks_are_too_few_to_hold_them",
    ),
    "a wiped node starts where it was": Mutation(
        before="self.published[history.wiped] = 0",
        after="self.published[history.wiped] += 0",
        tests="pipeline/test_changes.py::test_a_node_that_loses_its_edges_keeps_no_trace_of_them",
    ),
    "held-out edges are trained on": Mutation(
        before="labels.reserve.unseen))] = 0",
        after="labels.reserve.unseen))] += 0",
        tests="pipeline/test_holdout.py",
    ),
    "weights are not tempered": Mutation(
        before='settings.weights == "tempered"',
        after="False",
        tests="pipeline/test_weights.py",
    ),
}


def file_to_mutate(package: Path, mutation: Mutation) -> Path:
    found = [file for file in package.rglob("*.py") for _ in range(file.read_text().count(mutation.before))]
    if len(found) != 1:
        raise ValueError(f"expected {mutation.before!r} once in the source, found it {len(found)} times")
    return found[0]


def first_failure(mutation: Mutation | None, tests: list[str]) -> str | None:
    """The name of the first test that fails."""
    with tempfile.TemporaryDirectory() as folder:
        # The copy brings the compiled kernels along, so only those that the mutation reaches are compiled.
        package = shutil.copytree(ROOT / "src/graphquilt", Path(folder, "graphquilt"))
        if mutation:
            file = file_to_mutate(package, mutation)
            file.write_text(file.read_text().replace(mutation.before, mutation.after))
        chosen = " and ".join(f"not {name}" for name in NOT_OF_BEHAVIOUR)
        options = ["--exitfirst", "-k", chosen, "-p", "no:cacheprovider", f"--basetemp={folder}/tmp"]
        ended = subprocess.run(
            [sys.executable, "-m", "pytest", *options, *tests],
            cwd=ROOT,
            env=os.environ | {"PYTHONPATH": folder, "OPENBLAS_NUM_THREADS": "1"},
            capture_output=True,
            text=True,
        )
    if ended.returncode == 0:
        return None
    if failed := re.search(r"^FAILED \S+::(\w+)", ended.stdout, re.MULTILINE):
        return failed[1]
    raise RuntimeError(f"the tests could not run with {mutation}:\n{ended.stdout[-2000:]}{ended.stderr}")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--only", nargs="+", choices=MUTATIONS, default=list(MUTATIONS), metavar="MUTATION")
    parser.add_argument("--tests", nargs="+", help="run these, in place of the tests that should fail")
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    tests = {name: options.tests or [f"tests/{MUTATIONS[name].tests}"] for name in options.only}

    with ThreadPoolExecutor(options.processes) as pool:
        unharmed = pool.submit(first_failure, None, sorted(set().union(*tests.values())))
        trials = {name: pool.submit(first_failure, MUTATIONS[name], tests[name]) for name in tests}
    if failure := unharmed.result():
        sys.exit(f"{failure} fails without any mutation")
    failures = {name: trial.result() for name, trial in trials.items()}
    print_table([{"mutation": name, "caught by": test or "SURVIVED"} for name, test in failures.items()])
    sys.exit(not all(failures.values()))
