"""The table `batches`, which large transactions change: its SQL, its model, and their check.

Each of its slots holds at most one batch of rows, and every byte of a row follows from its batch. A
large transaction also appends to the list of LARGE_KEY, so that list determines the whole table.
"""

import hashlib
from collections.abc import Iterator
from dataclasses import replace

from history import LARGE_KEY, Batch, History, Step, StepKind, Transaction

SLOT_COUNT = 2
LABEL_WIDTH = 12
DIGEST_SIZE = 32

# A sequence value that repeats after a takeover violates the UNIQUE constraint.
COLUMNS = """(slot int, item text, id int, width int, label text, content text,
    serial_number bigint DEFAULT nextval('counter') UNIQUE, PRIMARY KEY (slot, item, id))"""
CREATE_INDEX = "CREATE INDEX batches_by_label ON batches (label)"
CREATE_BATCHES = f"CREATE TABLE batches {COLUMNS}; {CREATE_INDEX}"
INSERT_COLUMNS = "batches (slot, item, id, width, label, content)"
ITEM = "trim(%(item)s::text)"


def format_label(item: str) -> str:
    """Labels ascend within a batch, so that a load does not fetch one index page per row."""
    return f"{item} || ':' || lpad(id::text, 7, '0') || repeat(md5({item} || id), {LABEL_WIDTH})"


def format_content(item: str, width: str) -> str:
    return f"repeat(md5({item} || id), {width})"


def format_insert(id_expression: str) -> str:
    return f"""INSERT INTO {INSERT_COLUMNS} SELECT %(key)s, {ITEM}, {id_expression}, %(width)s,
        {format_label(ITEM)}, {format_content(ITEM, "%(width)s::int")}
        FROM generate_series(1, %(row_count)s::int) AS id"""


# A table scan reads ahead. Through the primary key, each uncached page would cost a round trip.
IS_IN_SLOT = "slot + 0 = %(key)s"
INSERT = format_insert("id")
DELETE_OLD_BATCH = f"DELETE FROM batches WHERE {IS_IN_SLOT} AND item <> {ITEM}"
READ_LIST = f"SELECT items, NULL::int, 0, 0, 0 FROM lists WHERE key = {LARGE_KEY}"
BATCH_STATEMENTS: dict[StepKind, list[str]] = {
    "copy_batch": [f"COPY {INSERT_COLUMNS} FROM STDIN", DELETE_OLD_BATCH],
    "insert_batch": [INSERT, DELETE_OLD_BATCH],
    # Reuses pages that the same transaction has freed, and that other snapshots still read.
    "replace_batch": [DELETE_OLD_BATCH, INSERT],
    "update_batch": [
        f"""UPDATE batches SET item = {ITEM}, label = {format_label(ITEM)},
        content = {format_content(ITEM, "width")} WHERE {IS_IN_SLOT}"""
    ],
    "delete_batch": [f"DELETE FROM batches WHERE {IS_IN_SLOT}"],
    "truncate_batches": ["TRUNCATE batches"],
    "rebuild_index": ["DROP INDEX batches_by_label", CREATE_INDEX],
    "rewrite_table": [
        "ALTER TABLE batches RENAME TO old_batches",
        f"CREATE TABLE batches {COLUMNS}",
        "INSERT INTO batches SELECT * FROM old_batches",
        "DROP TABLE old_batches",
        CREATE_INDEX,
    ],
    # Both fail after their last row.
    "failing_insert": [format_insert("id + 0 / (%(row_count)s - id)")],
    "handled_insert": [
        f"DO $$ BEGIN {INSERT}; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END $$"
    ],
    # DDL pins the transaction, which then sends its new pages to the log whatever its size.
    "lock_table": ["LOCK TABLE batches", "COMMENT ON TABLE batches IS 'loading'"],
    "savepoint": ["SAVEPOINT large"],
    "rollback_to_savepoint": ["ROLLBACK TO SAVEPOINT large"],
    "scan_table": [
        f"""SELECT item, slot, count(*), sum(id), sum((label = {format_label("item")}
            AND content = {format_content("item", "width")})::int)
        FROM batches GROUP BY item, slot UNION ALL {READ_LIST}"""
    ],
    "scan_index": [
        f"""SELECT item, 0, count(*), sum(id), sum((label = {format_label("item")})::int) FROM (
            SELECT label, split_part(label, ':', 1) AS item,
                left(split_part(label, ':', 2), 7)::int AS id
            FROM batches WHERE label BETWEEN '0' AND 'a') AS labels
        GROUP BY item UNION ALL {READ_LIST}"""
    ],
}
LOAD_KINDS: tuple[StepKind, ...] = ("copy_batch", "insert_batch", "replace_batch")
SCAN_KINDS: tuple[StepKind, ...] = ("scan_table", "scan_index")


def get_row_size(width: int) -> int:
    """Includes the label's copy in the index."""
    return DIGEST_SIZE * (width + 2 * LABEL_WIDTH)


def iterate_copy_rows(step: Step) -> Iterator[str]:
    for row_id in range(1, step.row_count + 1):
        digest = hashlib.md5(f"{step.element}{row_id}".encode()).hexdigest()
        label = f"{step.element}:{row_id:07}{digest * LABEL_WIDTH}"
        yield f"{step.key}\t{step.element}\t{row_id}\t{step.width}\t{label}\t{digest * step.width}\n"


def record_scan(step: Step, rows: list[tuple[str, int | None, int, int, int]]) -> None:
    step.lists[LARGE_KEY] = "".join(item for item, slot, *_ in rows if slot is None)
    step.batches = sorted(
        Batch(item, slot, int(row_count), int(id_sum), int(valid_row_count))
        for item, slot, row_count, id_sum, valid_row_count in rows
        if slot is not None
    )


def apply_steps(slots: dict[int, Step], steps: list[Step]) -> None:
    """The model. `slots` holds the step that describes each slot's batch."""
    saved_slots: dict[int, Step] = {}
    for step in steps:
        if step.kind in LOAD_KINDS:
            slots[step.key] = step
        elif step.kind == "update_batch" and step.key in slots:
            slots[step.key] = replace(slots[step.key], element=step.element)
        elif step.kind == "delete_batch":
            slots.pop(step.key, None)
        elif step.kind == "truncate_batches":
            slots.clear()
        elif step.kind == "savepoint":
            saved_slots = dict(slots)
        elif step.kind == "rollback_to_savepoint":
            slots.clear()
            slots.update(saved_slots)


def compute_batches(
    writers: dict[str, Transaction], reader: Transaction, scan: Step
) -> list[Batch]:
    slots: dict[int, Step] = {}
    for element in scan.lists[LARGE_KEY].split():
        if (writer := writers.get(element)) is reader:
            apply_steps(slots, reader.steps[: reader.steps.index(scan)])
        elif writer is not None:
            apply_steps(slots, writer.steps)
    return sorted(
        Batch(
            item=step.element,
            slot=0 if scan.kind == "scan_index" else slot,
            row_count=step.row_count,
            id_sum=step.row_count * (step.row_count + 1) // 2,
            valid_row_count=step.row_count,
        )
        for slot, step in slots.items()
    )


def check_batches(history: History) -> Iterator[str]:
    """P4: a scan or a restore has exactly the changes of the large transactions in its list."""
    writers = {t.steps[0].element: t for t in history.transactions if t.is_large_write()}
    for transaction in history.transactions:
        for step in transaction.steps:
            if step.batches is not None:
                expected = compute_batches(writers, transaction, step)
                if step.batches != expected:
                    yield f"expected {expected}, and got {step} in {transaction}"


def count_old_snapshot_scans(transactions: list[Transaction]) -> int:
    """Counts the complete scans that started after a large commit which they did not see."""
    writes = [t for t in transactions if t.is_large_write() and t.outcome == "committed"]
    return sum(
        any(
            write.end_time < transaction.start_time + step.delay_seconds
            and write.steps[0].element not in step.lists[LARGE_KEY].split()
            for write in writes
        )
        for transaction in transactions
        for step in transaction.steps
        if step.batches is not None and step.delay_seconds > 0
    )
