"""Turns telemetry blocks into an Arrow table, with the columns of ``reprise export``'s Parquet files."""

import base64
from collections.abc import Collection, Iterable
from datetime import datetime
from itertools import chain

import pyarrow as pa
import pyarrow.compute as pc

from ._wire import Json

SCHEMA = pa.schema(
    {
        "time": pa.timestamp("us", "UTC"),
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
# Blocks are kept as Python objects only until they come to this many records, or blocks.
_BATCH_RECORDS, _BATCH_BLOCKS = 4096, 256


def table_of(blocks: Iterable[Json], names: Collection[str]) -> pa.Table:
    batches, group, size = [], [], 0
    for block in blocks:
        records = [record["telemetry"] for record in block["records"]]
        if names:
            records = [record for record in records if record.get("name", "") in names]
        if records:
            group.append(block | {"records": records})
            size += len(records)
        if size >= _BATCH_RECORDS or len(group) >= _BATCH_BLOCKS:
            batches.append(_batch_of(group))
            group, size = [], 0
    if group:
        batches.append(_batch_of(group))
    return pa.Table.from_batches(batches, SCHEMA)


def _batch_of(blocks: list[Json]) -> pa.RecordBatch:
    """Works a column at a time, since a Python loop over records costs more than parsing them."""
    records = list(chain.from_iterable(block["records"] for block in blocks))
    ints = [record.get("ints", ()) for record in records]
    floats = [record.get("floats", ()) for record in records]
    payloads = [record.get("value") for record in records]
    int_rows, float_rows = (pa.array(list(map(len, lists)), pa.int64()) for lists in (ints, floats))

    # A record holds ints, floats or one payload, and makes a row of each.
    record_of_row = _repeated(pc.max_element_wise(int_rows, float_rows, 1))
    block_of_row = _repeated(pa.array([len(block["records"]) for block in blocks])).take(record_of_row)

    def scattered(values: pa.Array, rows: pa.Array) -> pa.Array:
        wanted = pc.greater(rows, 0).take(record_of_row)
        return pc.replace_with_mask(pa.nulls(len(wanted), values.type), wanted, values)

    by_block = {field: [block.get(field, 0) for block in blocks] for field in ("epoch", "job", "part")}
    by_block["time"] = [datetime.fromisoformat(block["time"]) for block in blocks]
    by_record = {
        "process": [record.get("process", "0") for record in records],
        "name": [record.get("name", "") for record in records],
        "json": [None if value is None or "raw" in value else value.get("json", "null") for value in payloads],
        "bytes": [base64.b64decode(value["raw"]) if value and "raw" in value else None for value in payloads],
    }
    columns = {
        "int": scattered(pa.array(list(chain.from_iterable(ints)), pa.string()).cast(pa.int64()), int_rows),
        # JSON has infinities and NaN as text.
        "float": scattered(pa.array(list(map(float, chain.from_iterable(floats))), pa.float64()), float_rows),
    }
    for fields, source_of_row in ((by_block, block_of_row), (by_record, record_of_row)):
        for field, values in fields.items():
            columns[field] = pa.array(values).cast(SCHEMA.field(field).type).take(source_of_row)
    return pa.record_batch(columns, schema=SCHEMA)


def _repeated(counts: pa.Array) -> pa.Array:
    """Repeats each position as often as its count, which is at least 1: [2, 1] gives [0, 0, 1]."""
    positions = pa.array(range(len(counts)), pa.int64())
    return pc.run_end_decode(pa.RunEndEncodedArray.from_arrays(pc.cumulative_sum(counts), positions))
