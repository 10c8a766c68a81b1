"""Nights that the checks misjudge."""

import pyarrow as pa

from support.nights import shuffled
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.chain import Chain
from tests.runs.test_wrecks_and_sound_changes import edges, log, purchases


@open_bug("kn5")
def test_a_small_shops_second_night_is_held_if_its_newest_day_is_shuffled(tmp_path):
    chain = Chain(tmp_path)
    sound = log([200] * 8)
    assert not chain.night(sound)
    reason = chain.night(pa.concat_tables([sound, shuffled(edges(*purchases(8, 200)), share=1)]))
    with where_it_shows():
        assert reason
