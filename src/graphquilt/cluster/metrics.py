"""Passes Prometheus metrics from each role's process to the supervisor, which serves them all."""

from collections.abc import Iterable, Mapping
from multiprocessing.connection import Connection
from typing import Final

from prometheus_client import Gauge, Metric, generate_latest
from prometheus_client.parser import text_string_to_metric_families

READY_NAME: Final = "graphquilt_ready"
READY_HELP: Final = "1 while the role is ready. A worker is ready once it has joined the leader."
READY: Final = Gauge(READY_NAME, READY_HELP)
CODE_VERSION_NAME: Final = "graphquilt_code_version"
CODE_VERSION: Final = Gauge(CODE_VERSION_NAME, "1, with the version of the role's pipeline.", ["version"])
UNREACHABLE_NAME: Final = "graphquilt_store_unreachable_seconds"
UNREACHABLE: Final = Gauge(UNREACHABLE_NAME, "How long a coordinator has failed to reach it.", ["store"])


def values(families: Iterable[Metric], name: str, label: str) -> dict[str, float]:
    """In the supervisor: the values that a role's gauge has, by one of its labels."""
    found = (family for family in families if family.name == name)
    return {sample.labels[label]: sample.value for family in found for sample in family.samples}


def answer_scrapes(supervisor: Connection) -> None:
    """In a role's process: send its metrics each time that the supervisor asks."""
    while True:
        supervisor.recv_bytes()
        supervisor.send_bytes(generate_latest())


def scrape(role: Connection, timeout: float) -> list[Metric]:
    """In the supervisor: the other end of `answer_scrapes`. A role that is silent has no metrics."""
    try:
        while role.poll():
            role.recv_bytes()  # The late answer to an earlier question.
        role.send_bytes(b"")
        return list(text_string_to_metric_families(role.recv_bytes().decode())) if role.poll(timeout) else []
    except (OSError, EOFError):
        return []


def merge(by_role: Mapping[str, Iterable[Metric]]) -> list[Metric]:
    """Combine the roles' metrics into one family for each name, with each sample labelled by its role."""
    merged: dict[str, Metric] = {}
    for role, families in by_role.items():
        for family in families:
            into = merged.setdefault(family.name, Metric(family.name, family.documentation, family.type))
            for sample in family.samples:
                into.add_sample(sample.name, {**sample.labels, "role": role}, sample.value)
    return list(merged.values())
