"""Telling the files that have expired from those that were removed, by the rule that nights have for rows."""

import math

from graphquilt.inputs.arrivals import Arrivals, Found
from graphquilt.inputs.roster import FileKey
from graphquilt.inputs.spans import Window
from graphquilt.method.expiry import Reach, Stretch
from graphquilt.method.recency import DAY, UNDATED
from graphquilt.storage.grouping import grouped

_LONGEST_STEP = 2 * DAY
"""A stray date must not make time pass."""


def removed(found: Found, arrivals: Arrivals, before: Reach | None, stated: int | None) -> set[FileKey]:
    """Those of the files that have gone. `stated` is the time that the step was asked to reach."""
    stops = _stops(found, arrivals, before, stated) if before and found.gone else {}

    def has_expired(file: FileKey) -> bool:
        seen = arrivals.seen.get(file)
        return seen is not None and seen.span.latest < max(
            stops.get(file[0], -math.inf), arrivals.since_of(file[0])
        )

    return {file for file in found.gone if not has_expired(file)}


def _stops(found: Found, arrivals: Arrivals, before: Reach, stated: int | None) -> dict[str, int]:
    """By table, the time before which it need not have its rows. A new file may be an old one's rewrite."""
    keys = list(dict.fromkeys(entry.seen.table for entry in arrivals.roster))
    staying = [seen for file, seen in arrivals.seen.items() if file not in found.gone]
    spans = grouped((seen.table, seen.span) for seen in staying + [each.seen for each in found.arrivals])
    ends = [
        span.latest for own in spans.values() for span in own if span.latest <= before.end + _LONGEST_STEP
    ]
    end = math.floor(max([before.end, *ends]))
    keeps = {each.declared.feed: each.declared.keep for each in found.tables.values() if each.declared.keep}
    then, now = [], []
    for stretch in before.tables:
        key = keys[stretch.number]
        then.append(stretch.model_copy(update={"name": key, "by_relation": {key: stretch.first}}))
        if (table := found.tables.get(key)) and key in spans:
            declared, since = table.declared, Window.of(table.settings).since
            keep = declared.keep or (declared.feed and keeps.get(declared.feed))
            now.append(
                Stretch(
                    number=stretch.number,
                    name=key,
                    is_state=declared.is_state,
                    by_relation={key: math.floor(max(min(spans[key]).earliest, stretch.first))},
                    end=end,
                    since=UNDATED if since is None else math.ceil(since),
                    kept_from=(stated or end) - keep if keep else None,
                )
            )
    last = before.model_copy(update={"tables": then, "stated": before.stated or before.end})
    return {each.relation: each.stop for each in Reach(tables=now, end=end, stated=stated).expiries(last)}
