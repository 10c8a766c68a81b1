"""Every reader keeps the rows that DuckDB keeps of the whole table, as its format's own library reads it."""

import random
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.csv
import pyarrow.dataset
import pytest
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

import graphquilt
from graphquilt import Table
from tests.following.shop import QUIETLY, nodes_of
from tests.inputs.reading import write
from tests.serving.scenes import serving
from tests.serving.test_attributes import offered

VALUES = {
    "bot": pa.array([True, False, None]),
    "day": pa.array([date(2027, 1, 4), date(2027, 1, 5), None]),
    "loaded": pa.array([datetime(2027, 1, 9, hour, tzinfo=UTC) for hour in (6, 10, 14)]),
    "rate": pa.array([Decimal("9.50"), Decimal("10.00"), Decimal("0.40")]),
    "store": pa.array(["Köln", "Ulm", None]),
    "risk": pa.array([0.25, 0.75, None]),
    "context": pa.array([{"app": "web", "depth": 1}, {"app": None, "depth": 3}, None]),
    "tags": pa.array([["a", "b"], [], None]),
}
GAINED = "risk", "context", "tags"
FLAT = ["bot", "day", "loaded", "rate", "store", "risk"]
OF_TEXT = [
    "bot::boolean",
    "bot is null",
    "day::date >= '2027-01-05'",
    "day is not null",
    "loaded::timestamptz >= '2027-01-09T03:00:00-05:00'",
    "rate::double != 0.4",
    "store != 'Ulm'",
    "coalesce(store, 'x') like 'K%'",
    "(risk is null or risk::double < 0.5)",
]
TYPED = [
    "bot = 'false'",
    "day < '2027-01-05 00:00:00'",
    "dayofweek(day) = 1",
    "loaded <> '2027-01-09 10:00:00'",
    "loaded >= '2027-01-09T08:00:00Z'",
    "rate != 10",
    "coalesce(risk, 0) < 0.5",
    "coalesce(context.depth, 0) < 2",
    "context is null",
    "list_contains(tags, 'a')",
]
FORMS = ["csv", "hive", "delta", "mapped", "iceberg"]
TYPES = {"src_type": "shopper", "relation": "bought", "dst_type": "product"}
ROWS = 60


class Lake:
    """Each row has a product of its own. A table with a log gains columns after its first write."""

    def __init__(self, folder, form: str, seed: int) -> None:
        self.source, self._form, self._random = folder / "lake", form, random.Random(f"{form} {seed}")
        self._folder, self._writes = folder, 0
        self._keys = self._random.sample(["bot", "day", "loaded", "rate", "store"], 2)
        self._is_text = form in ("csv", "hive")
        self.append()
        self.append()

    def append(self) -> None:
        names = FLAT if self._is_text else [each for each in VALUES if self._writes or each not in GAINED]
        ids = range(ROWS * self._writes, ROWS * (self._writes + 1))
        columns = {name: VALUES[name].take(self._random.choices(range(3), k=ROWS)) for name in names}
        rows = pa.table({"src": [each % 3 for each in ids], "dst": ids, "id": ids} | columns)
        self._writes += 1
        if self._form == "csv":
            write(self.source / f"{self._writes}.csv", rows.to_pandas().to_csv(index=False, na_rep="NULL"))
        elif self._form == "hive":
            pyarrow.dataset.write_dataset(
                rows,
                self.source,
                format="parquet",
                basename_template=f"{self._writes}-{{i}}.parquet",
                partitioning=self._keys,
                partitioning_flavor="hive",
                existing_data_behavior="overwrite_or_ignore",
            )
        elif self._form == "iceberg":
            self._to_iceberg(rows)
        elif self._form == "mapped":  # The library cannot add a column to such a table.
            rows = pa.concat_tables([rows, pa.table(VALUES)[:0]], promote_options="default")
            mapping = {"delta.columnMapping.mode": "name"}
            write_deltalake(self.source, rows, mode="append", partition_by=self._keys, configuration=mapping)
        else:
            write_deltalake(self.source, rows, mode="append", schema_mode="merge", partition_by=self._keys)

    def _to_iceberg(self, rows: pa.Table) -> None:
        with SqlCatalog(
            "shop", uri=f"sqlite:///{self._folder}/db", warehouse=f"file://{self._folder}"
        ) as catalog:
            catalog.create_namespace_if_not_exists("sales")
            self._table = table = catalog.create_table_if_not_exists("sales.orders", rows.schema)
            with table.update_schema() as change:
                change.union_by_name(rows.schema)
            table.append(rows)
        self.source = self._folder / "sales/orders"
        write(self.source / "metadata/version-hint.text", table.metadata_location.rpartition("/")[2])

    def whole(self) -> pa.Table:
        if self._form == "csv":
            options = pyarrow.csv.ConvertOptions(strings_can_be_null=True)
            return pa.concat_tables(
                pyarrow.csv.read_csv(each, convert_options=options) for each in self.source.iterdir()
            )
        if self._form == "hive":
            return pyarrow.dataset.dataset(self.source, partitioning="hive").to_table()
        if self._form == "iceberg":
            return self._table.scan().to_arrow()
        return pa.table(
            QueryBuilder().register("t", DeltaTable(self.source)).execute("select * from t").read_all()
        )

    def meeting(self, condition: str) -> set[int]:
        with duckdb.connect() as database:
            rows = database.execute("set TimeZone = 'UTC'").from_arrow(self.whole())
            return {each for (each,) in rows.filter(condition).select("dst").fetchall()}

    def condition(self) -> str:
        """One that keeps some rows of the first writes, and leaves others out."""
        while True:
            one, other, third = self._random.sample(OF_TEXT + ([] if self._is_text else TYPED), 3)
            forms = "{}", "not {} or {}", "{} and {}", "({} or {}) and not {}"
            condition = self._random.choice(forms).format(one, other, third)
            if 3 < len(self.meeting(condition)) < 2 * ROWS:
                return condition


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("form", FORMS)
def test_a_snapshot_keeps_what_sql_does(tmp_path, pairs_of, form, seed):
    lake = Lake(tmp_path, form, seed)
    for condition in (lake.condition() for _ in range(12)):
        assert {dst for _, dst in pairs_of(lake.source, where=condition)} == lake.meeting(condition), (
            condition
        )


@pytest.mark.parametrize("form", FORMS)
def test_so_do_a_night_a_step_exclusions_and_the_server(tmp_path, form):
    lake, home = Lake(tmp_path, form, 2), tmp_path / "home"
    table = Table(lake.source, where=lake.condition(), **TYPES)
    for is_step in False, True:
        with graphquilt.embed(table, home, incremental=is_step, **QUIETLY) as run:
            products = {id for kind, id in nodes_of(run) if kind == "product"}
            assert products == lake.meeting(table.where) and (run.night != run.id) == is_step, table.where
        if not is_step:
            lake.append()
    with graphquilt.open(home) as run:
        for number in range(2):
            bought = Table(
                lake.source, where=f"({lake.condition()}) or {table.where}" * number or "day is null"
            )
            run.recommend_all(
                "shopper", "product", out := tmp_path / f"{number}", 200, exclude_edges=bought, workers=1
            )
            lists = pyarrow.dataset.dataset(out).to_table().to_pandas()
            excluded = lake.meeting(f"({bought.where}) and src = 0")
            assert set(lists.id[lists.source == 0]) == products - excluded, bought.where
    with serving(home, attributes={"product": lake.source}) as client:
        for where, condition in (
            ({"bot": True}, "bot::boolean"),
            ({"bot": "FALSE", "store": "Köln"}, "not bot::boolean and store = 'Köln'"),
            ({"rate": [9.5, "10"]}, "rate::double > 1"),
            ({"rate": 10.0, "risk": "0.250"}, "rate::double = 10 and risk = 0.25"),
        ):
            assert set(offered(client, where, ids=[0], k=200)) == products & lake.meeting(condition), where
