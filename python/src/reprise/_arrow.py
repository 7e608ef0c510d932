"""Turns telemetry blocks into an Arrow table, with the columns of ``reprise export``'s Parquet files."""

import base64
from collections.abc import Collection, Iterable
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from ._wire import Json

SCHEMA = pa.schema(
    {
        "time": pa.timestamp("ns", "UTC"),
        "epoch": pa.int64(),
        "job": pa.int64(),
        "part": pa.int32(),
        "process": pa.int64(),
        "name": pa.string(),
        "int": pa.int64(),
        "float": pa.float64(),
        "json": pa.string(),
        "bytes": pa.binary(),
    }
)
# Rows are kept as Python objects only until there are this many.
_BATCH_ROWS = 1 << 16


class _Rows:
    """Collects records. A record holds a run of rows, so what they share is kept once."""

    def __init__(self) -> None:
        self.sources: list[tuple[str, str, str, int, str, str]] = []
        self.run_ends: list[int] = []
        self.values: dict[str, list[Any]] = {"int": [], "float": [], "json": [], "bytes": []}
        self.count = 0

    def add(self, block: Json, record: Json) -> None:
        values: list[Any]
        match record:
            case {"floats": floats}:
                column, values = "float", list(map(float, floats))
            case {"ints": ints}:
                column, values = "int", list(map(int, ints))
            case {"value": {"raw": raw}}:
                column, values = "bytes", [base64.b64decode(raw)]
            case {"value": value}:
                column, values = "json", [value.get("json", "null")]
            case _:
                return
        self._padded(column).extend(values)
        self.count += len(values)
        self.run_ends.append(self.count)
        part, process, name = block.get("part", 0), record.get("process", "0"), record.get("name", "")
        self.sources.append((block["time"], block["epoch"], block["job"], part, process, name))

    def _padded(self, column: str) -> list[Any]:
        values = self.values[column]
        if len(values) < self.count:
            values += [None] * (self.count - len(values))
        return values

    def batch(self) -> pa.RecordBatch:
        run_ends = pa.array(self.run_ends, pa.int64())
        shared = [
            pc.run_end_decode(pa.RunEndEncodedArray.from_arrays(run_ends, pa.array(column).cast(kind)))
            for column, kind in zip(zip(*self.sources, strict=True), SCHEMA.types, strict=False)
        ]
        own = [pa.array(self._padded(column), SCHEMA.field(column).type) for column in self.values]
        return pa.record_batch(shared + own, schema=SCHEMA)


def table_of(blocks: Iterable[Json], names: Collection[str]) -> pa.Table:
    batches, rows = [], _Rows()
    for block in blocks:
        for record in block["records"]:
            telemetry = record["telemetry"]
            if not names or telemetry.get("name", "") in names:
                rows.add(block, telemetry)
        if rows.count >= _BATCH_ROWS:
            batches.append(rows.batch())
            rows = _Rows()
    if rows.count:
        batches.append(rows.batch())
    return pa.Table.from_batches(batches, SCHEMA)
