"""The report's charts. Each is an SVG image in a data URL, which cannot run scripts or fetch anything."""

import base64
import io
from collections.abc import Sequence
from typing import Any, Final

import matplotlib as mpl
import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, MaxNLocator

from graphquilt.kernels.columns import F32, I32
from graphquilt.runs.records import HistoryEntry
from graphquilt.runs.status import PartitionStatus, RunStatus

INK, GREY, BLUE, TEAL, AMBER, RED = "#1f2933", "#7b8794", "#3d6fb6", "#2a9d8f", "#e09f3e", "#c8453b"
STAGE_COLOURS: Final = {
    "snapshot": GREY,
    "index": "#7fa6d9",
    "frame": "#8e6bbf",
    "cut": BLUE,
    "pack": "#6cc0b4",
    "train": TEAL,
    "align": TEAL,
    "stitch": "#b5739d",
    "publish": INK,
}
STYLE: Final[dict[Any, Any]] = {
    "font.size": 9,
    "font.family": "sans-serif",
    "svg.fonttype": "none",
    "svg.hashsalt": "graphquilt",
    "axes.axisbelow": True,
    "axes.edgecolor": "#cbd2d9",
    "axes.labelcolor": GREY,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "grid.color": "#edf0f3",
    "legend.frameon": False,
    "text.color": INK,
    "xtick.color": GREY,
    "ytick.color": GREY,
}
_WIDE, _HALF = 11.0, 5.3


def timeline(status: RunStatus, history: Sequence[HistoryEntry], retries: Sequence[HistoryEntry]) -> str:
    """Draw one row for each stage, with a bar for each of its steps."""
    spans = [("snapshot", status.started, status.started + status.stages[0].seconds)]
    spans += [(s.stage, s.started, s.ended) for s in status.steps if s.started and s.ended]
    stage_of = {step.name: step.stage for step in status.steps}
    marked = [(incident, stage_of.get(incident.task.step)) for incident in retries if incident.task]
    used = {stage for stage, *_ in spans} | {stage for _, stage in marked}
    lanes = [stage for stage in STAGE_COLOURS if stage in used]
    figure = Figure(figsize=(_WIDE, 0.9 + 0.24 * len(lanes)), layout="constrained")
    axes = figure.subplots()
    for stage, started, ended in spans:
        bar = lanes.index(stage), ended - started, 0.66, started - status.started
        axes.barh(*bar, color=STAGE_COLOURS[stage], edgecolor="white", linewidth=0.5)
    if points := [(i.time - status.started, lanes.index(stage)) for i, stage in marked if stage]:
        axes.scatter(*_xy(points), s=26, marker="D", color=AMBER, ec="white", label="retry", zorder=3)
    lost = [i.time for i in history if i.kind == "worker lost"]
    takeovers = [i.time for i in history if i.kind == "coordinator"][1:]
    for times, colour, label in ((lost, RED, "machine lost"), (takeovers, INK, "new coordinator")):
        if times:
            moments = np.array(times) - status.started
            axes.vlines(moments, -0.5, len(lanes) - 0.5, colour, "dashed", label=label, linewidth=1)
    axes.set_yticks(range(len(lanes)), lanes, color=INK)
    axes.set(xlim=(0, max(status.seconds, 1e-3)), ylim=(len(lanes) - 0.5, -0.5), xlabel="seconds")
    axes.tick_params(left=False)
    axes.grid(axis="x")
    _legend(axes)
    return _image(figure)


def sizes(partitions: Sequence[PartitionStatus]) -> str:
    figure = Figure(figsize=(_HALF, 2.6), layout="constrained")
    upper, lower = figure.subplots(2, sharex=True)
    edges, owned = np.arange(len(partitions) + 1) - 0.5, np.array([p.nodes for p in partitions])
    upper.stairs(owned + [p.halo for p in partitions], edges, fill=True, color="#c3d5ee", label="halo")
    upper.stairs(owned, edges, fill=True, color=BLUE, label="owned")
    lower.stairs([p.work for p in partitions], edges, fill=True, color=TEAL)
    for axes, label in ((upper, "nodes"), (lower, "pairs trained")):
        axes.yaxis.set_major_formatter(EngFormatter())
        axes.set_ylabel(label)
    _by_partition(lower, len(partitions))
    _legend(upper)
    return _image(figure)


def alignment_errors(partitions: Sequence[PartitionStatus], threshold: float) -> str:
    figure = Figure(figsize=(_HALF, 2.6), layout="constrained")
    axes = figure.subplots()
    last = [(p.id, p.errors[-1]) for p in partitions if p.errors]
    groups = [
        ("passed", TEAL, "o", [point for point in last if point[1] <= threshold]),
        ("earlier attempt", AMBER, "x", [(p.id, error) for p in partitions for error in p.errors[:-1]]),
        ("failed", RED, "o", [point for point in last if point[1] > threshold]),
    ]
    for label, colour, marker, points in groups:
        if points:
            size = 20 if len(partitions) < 100 else 7
            axes.scatter(*_xy(points), s=size, color=colour, marker=marker, label=label, zorder=3)
    axes.axhline(threshold, color=RED, linewidth=1, linestyle="dashed", label=f"threshold {threshold:g}")
    axes.set_ylim(0, 1.05 * max(1, *(error for p in partitions for error in p.errors)))
    axes.set_ylabel("error (1 = shuffled anchors)")
    axes.grid(axis="y")
    _by_partition(axes, len(partitions))
    _legend(axes)
    return _image(figure)


def before_and_after(partitions: I32, before: F32, after: F32) -> str:
    """Both panels use the aligned vectors' two principal axes, so they differ only by the rotations."""
    centre = after.mean(0)
    plane = np.linalg.eigh((after - centre).T @ (after - centre))[1][:, -2:]
    colours = mpl.colormaps["turbo"](0.06 + 0.88 * (partitions * 0.618034 % 1))
    size = np.clip(10_000 / len(after), 6, 24)
    figure = Figure(figsize=(_WIDE, 3.0), layout="constrained")
    panels = figure.subplots(1, 2, sharex=True, sharey=True)
    titles = "as trained", f"after rotation (mean cosine with before: {(before * after).sum(1).mean():z.2f})"
    for axes, vectors, title in zip(panels, (before, after), titles, strict=True):
        axes.scatter(*((vectors - centre) @ plane).T, s=size, c=colours, alpha=0.8, lw=0, rasterized=True)
        axes.set(xticks=[], yticks=[], facecolor="#f7f9fb")
        axes.spines[:].set_visible(False)
        axes.set_title(title, loc="left", fontsize=10)
    return _image(figure)


def _xy(points: Sequence[tuple[float, float]]) -> tuple[list[float], list[float]]:
    return [x for x, _ in points], [y for _, y in points]


def _by_partition(axes: Axes, count: int) -> None:
    axes.set(xlim=(-0.5, count - 0.5), xlabel="partition")
    axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))


def _legend(axes: Axes) -> None:
    if axes.get_legend_handles_labels()[0]:
        axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=4, borderaxespad=0, handletextpad=0.4)


def _image(figure: Figure) -> str:
    svg = io.BytesIO()
    figure.savefig(svg, format="svg", dpi=150, metadata={"Date": None})
    return "data:image/svg+xml;base64," + base64.b64encode(svg.getvalue()).decode()
