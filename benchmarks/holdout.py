"""What share of a finished run's time went on scoring itself?

    graphquilt status --home DIR --json | python -m benchmarks holdout

It counts the steps that exist only for the score, in a graph without times. The sample is set aside within
other steps: compare those with a run that has `holdout_share = 0`, or profile them.
"""

import json
import sys

from benchmarks.common import make_parser

STEPS = ("set_exams", "meet", "draft_questions", "pose_questions", "rank_targets", "score")


def main() -> None:
    make_parser(__doc__).parse_args()
    status = json.load(sys.stdin)
    steps = {step["name"]: step for step in status["steps"]}
    all_cpu = sum(stage["cpu_seconds"] for stage in status["stages"])
    cpu = sum(steps[name]["cpu_seconds"] for name in STEPS)
    # Setting the exam runs beside other steps, so only the time after `publish` is added to the run.
    wall = steps["score"]["ended"] - steps["last_stitch"]["ended"]
    print(f"CPU: {cpu:.2f} s of {all_cpu:.1f} s, which is {cpu / all_cpu:.1%}")
    print(f"wall: {wall:.2f} s of {status['seconds']:.1f} s, which is {wall / status['seconds']:.1%}")
    print({name: value for name, value in status["holdout"].items() if not name.startswith("by_")})
