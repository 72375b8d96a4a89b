"""A logical backup, which restores into an empty store of either dialect.

The file is a Zstandard stream of length-prefixed MessagePack records: a `_Header`, then `_Rows`,
then an `_End`. Column names are explicit, so a later release with more columns restores it too.
"""

import io
from collections.abc import Iterator
from typing import IO, Literal

import msgspec
import zstandard

from retrycheck.service.storage.acknowledgements import counts, identities
from retrycheck.service.storage.acknowledgements.recording import Columns
from retrycheck.service.storage.blobs import get_intact_frames, is_intact_frame
from retrycheck.service.storage.migrations import MIGRATIONS, get_schema_version, migrate_schema
from retrycheck.service.storage.reports import get_intact_pages, is_intact_page
from retrycheck.service.storage.reservations import insert_ranks, map_ranks, reserve_versions
from retrycheck.service.storage.run_index import index_all_runs
from retrycheck.service.storage.transactions import Row, StoreError, Transaction

# This many rows with the largest file must fit the length of a record.
_BATCH_ROW_COUNT = 50
_SMALL_ROW_BATCH_COUNT = 1000
_LARGE_ROW_TABLES = ("blobs", "cached_results")
# Keys are digests, so a restore changes pages all over each index.
_RESTORE_CACHE_KIBIBYTES = 2**20
_LENGTH_BYTES = 4
# A restore that is paused or cut off loses its locks after this time.
_RESTORE_IDLE_TIMEOUT_SECONDS = 30
_INCOMPLETE_MESSAGE = "the backup is incomplete; nothing was restored"
# Each table with its primary key. Servers and checkpoints belong to a running cluster.
_INITIAL_TABLE_KEYS = {
    "tokens": ("secret_digest",),
    "blobs": ("digest",),
    "manifest_pages": ("digest",),
    "report_pages": ("digest",),
    "runs": ("id",),
    "cached_results": ("key", "facts_digest"),
}
_PROJECT_TABLE_KEYS = _INITIAL_TABLE_KEYS | {
    "projects": ("name",),
    "components": ("project", "name"),
    "publications": ("submitter", "idempotency_key"),
    "run_labels": ("key", "value", "run_id"),
}
# The identity comes first, so that a merge refuses the backup of another store at once.
_TABLE_KEYS = {
    "store_identities": ("id",),
    "log_segments": ("id",),
    **_PROJECT_TABLE_KEYS,
    "approvals": ("project", "content_id", "approver", "run_id"),
}
_EARLIER_TABLE_KEYS = {1: _INITIAL_TABLE_KEYS, 2: _PROJECT_TABLE_KEYS, 3: _PROJECT_TABLE_KEYS}
_CONTENT_CHECKS = {
    "blobs": (is_intact_frame, get_intact_frames),
    "report_pages": (is_intact_page, get_intact_pages),
}
_RESERVATION_SCHEMA_VERSION = 3
_RUN_INDEX_SCHEMA_VERSION = 5


class _Header(msgspec.Struct, tag="retrycheck backup"):
    format: Literal[1]
    schema_version: int
    # The servers whose logs can have later writes, and the rank of each checker version.
    keepers: list[counts.Keeper] = []
    ranks: dict[str, int] = {}


class _Rows(msgspec.Struct, tag="rows"):
    table: str
    columns: list[str]
    rows: list[Row]


class _End(msgspec.Struct, tag="end"):
    row_count: int


_DECODER = msgspec.msgpack.Decoder(_Header | _Rows | _End)


def write_backup(transaction: Transaction, file: IO[bytes]) -> int:
    """Write the state that a `Mode.SNAPSHOT` transaction sees, and return the number of rows."""
    try:
        return _write_records(transaction, file)
    except OSError as error:
        raise StoreError(f"cannot write the backup: {error}") from error


def _write_records(transaction: Transaction, file: IO[bytes]) -> int:
    schema_version = get_schema_version(transaction)
    _check_version("the store", schema_version)
    transaction.verify_structure(None)
    # The transaction may be a retry.
    file.seek(0)
    file.truncate()
    with zstandard.ZstdCompressor(write_checksum=True).stream_writer(file, closefd=False) as stream:

        def write_record(record: _Header | _Rows | _End) -> None:
            content = msgspec.msgpack.encode(record)
            stream.write(len(content).to_bytes(_LENGTH_BYTES) + content)

        write_record(_build_header(transaction, schema_version))
        row_count = 0
        for table in _EARLIER_TABLE_KEYS.get(schema_version, _TABLE_KEYS):
            for batch in _iter_batches(transaction, table):
                write_record(batch)
                row_count += len(batch.rows)
        write_record(_End(row_count))
    return row_count


def _build_header(transaction: Transaction, schema_version: int) -> _Header:
    if schema_version < _RUN_INDEX_SCHEMA_VERSION:
        return _Header(1, schema_version)
    keepers = counts.read_state(transaction).keepers.values()
    intact = [k for k in keepers if list(map(type, k)) == list(k.__annotations__.values())]
    return _Header(1, schema_version, intact, map_ranks(transaction))


def restore_backup(transaction: Transaction, file: IO[bytes], is_reset: bool = False) -> int:
    """Add the rows of a backup to a store without runs and projects, and return their number.

    The store then awaits the logs that can have later writes. With `is_reset`, it gets a new
    identity instead, so that no log adds them.
    """
    transaction.set_idle_timeout(0)
    # The file is read before the schema is locked, which a starting server would wait for.
    _verify_frame(file)
    transaction.set_idle_timeout(_RESTORE_IDLE_TIMEOUT_SECONDS)
    migrate_schema(transaction)
    if transaction.dialect == "sqlite":
        transaction.query(f"PRAGMA cache_size = -{_RESTORE_CACHE_KIBIBYTES}")
    # A server must not confirm a publication that a row of the backup then replaces.
    tables = _EARLIER_TABLE_KEYS.get(get_schema_version(transaction), _TABLE_KEYS)
    transaction.lock_tables(tables)
    for table in ("runs", "projects"):
        if table in tables and transaction.query(f"SELECT 1 FROM {table} LIMIT 1"):
            raise StoreError(f"the store already has {table}; restore into an empty store")
    row_count, has_identity, header = 0, False, _read_header(file)
    segment_rows: list[Columns] = []
    for batch in _iter_row_batches(file):
        has_identity |= batch.table == "store_identities"
        if batch.table == "log_segments":
            segment_rows += _name_columns(batch)
            counts.merge_counts(transaction, map(convert_segment, _name_columns(batch)))
        elif batch.table != "blob_copies":
            _insert_rows(transaction, batch)
        row_count += len(batch.rows)
    schema_version = get_schema_version(transaction)
    if schema_version >= _RUN_INDEX_SCHEMA_VERSION:
        transaction.query("DELETE FROM run_index")
        index_all_runs(transaction)
    if schema_version >= _RESERVATION_SCHEMA_VERSION:
        insert_ranks(transaction, header.ranks)
        rows = transaction.query("SELECT checker_version FROM runs WHERE finished_at IS NULL")
        reserve_versions(transaction, (version for (version,) in rows))
    if is_reset:
        identities.reset_identity(transaction)
    elif keepers := header.keepers or _infer_keepers(segment_rows):
        instance = counts.RESTORED_INSTANCE
        counts.insert_keepers(transaction, (k._replace(store_instance=instance) for k in keepers))
    if schema_version not in _EARLIER_TABLE_KEYS and (is_reset or not has_identity):
        counts.add_unlogged_rows(transaction, "`admin restore`")
    return row_count


def iter_tables(file: IO[bytes]) -> Iterator[tuple[str, list[Columns]]]:
    """Verify the backup, and then yield batches of its rows, each with the name of its table."""
    _verify_frame(file)
    for batch in _iter_row_batches(file):
        yield batch.table, _name_columns(batch)


def read_identities(file: IO[bytes]) -> set[str]:
    """Return those of the store that the backup is of. One of an earlier release has none."""
    batch = next(_iter_row_batches(file), None)
    return {row[0] for row in batch.rows} if batch and batch.table == "store_identities" else set()


def read_keepers(file: IO[bytes]) -> list[counts.Keeper]:
    return _read_header(file).keepers


def read_token_digests(file: IO[bytes]) -> list[bytes]:
    """Return the first tokens of a backup of an earlier release, which starts with them."""
    batch = next(_iter_row_batches(file), None)
    return [row[0] for row in batch.rows] if batch and batch.table == "tokens" else []


def _read_header(file: IO[bytes]) -> _Header:
    file.seek(0)
    if not isinstance(header := next(_iter_records(file), None), _Header):
        raise StoreError(_INCOMPLETE_MESSAGE)
    return header


def _infer_keepers(segment_rows: list[Columns]) -> list[counts.Keeper]:
    """0.2.0 names no servers. Take those that wrote since its previous backup, or else the last."""
    logged = [
        row
        for row in sorted(segment_rows, key=lambda row: str(row["id"]).partition("-")[2])
        if row["is_required"] and row["directory_id"] != counts.UNLOGGED_DIRECTORY
    ]
    recent = [row for row in logged if row["record_count"] > row["backed_up_count"]]
    names = {
        row["directory_id"]: str(row["writer"]).removeprefix("the server ")
        for row in recent or logged[-1:]
    }
    return [counts.Keeper(key, key, name, "", 0, "", "", "") for key, name in names.items()]


def convert_segment(row: Columns) -> counts.Segment:
    """The restored store does not rely on the backups that the original had."""
    return counts.Segment(*(row[name] for name in counts.Segment._fields[:5]))


def _name_columns(batch: _Rows) -> list[Columns]:
    return [dict(zip(batch.columns, row, strict=True)) for row in batch.rows]


def _iter_row_batches(file: IO[bytes]) -> Iterator[_Rows]:
    file.seek(0)
    row_count = 0
    last_record = None
    for last_record in _iter_records(file):
        match last_record:
            case _Header(schema_version=schema_version):
                _check_version("the backup", schema_version)
            case _Rows(rows=rows):
                yield last_record
                row_count += len(rows)
    if last_record != _End(row_count):
        raise StoreError(_INCOMPLETE_MESSAGE)


def _check_version(subject: str, schema_version: int) -> None:
    if schema_version > len(MIGRATIONS):
        raise StoreError(
            f"{subject} has schema version {schema_version}, but this release knows only "
            f"{len(MIGRATIONS)}; use the later release"
        )


def _iter_batches(transaction: Transaction, table: str) -> Iterator[_Rows]:
    columns = transaction.list_columns(table)
    # Paging by the primary key would skip or repeat the rows after a damaged key.
    sql = f"SELECT {', '.join(columns)} FROM {table}"
    row_count = 0
    batch_size = _BATCH_ROW_COUNT if table in _LARGE_ROW_TABLES else _SMALL_ROW_BATCH_COUNT
    for rows in transaction.iter_row_batches(sql, batch_size):
        row_count += len(rows)
        yield _Rows(table, columns, _replace_damaged_contents(transaction, table, rows))
    # A damaged page can hide rows without an error.
    copy = transaction.find_copy(table)
    if copy and transaction.query(f"SELECT count(*) FROM {copy}")[0][0] > row_count:
        sql = f"SELECT {', '.join(columns)} FROM {copy} EXCEPT {sql}"
        for rows in transaction.iter_row_batches(sql, _BATCH_ROW_COUNT):
            yield _Rows(table, columns, rows)


def _replace_damaged_contents(transaction: Transaction, table: str, rows: list[Row]) -> list[Row]:
    """A row of `blobs` or `report_pages` starts with the digest of its last column."""
    if table == "cached_results":
        # It has no copy, and PostgreSQL refuses a value whose type a flipped bit has changed.
        return [row for row in rows if tuple(map(type, row)) == (bytes, bytes, int, bytes)]
    if table not in _CONTENT_CHECKS:
        return rows
    is_intact, read_contents = _CONTENT_CHECKS[table]
    contents = read_contents(
        transaction, [row[0] for row in rows if not is_intact(row[0], row[-1])]
    )
    return [(*row[:-1], contents.get(row[0], row[-1])) for row in rows]


def _verify_frame(file: IO[bytes]) -> None:
    """A stream reader accepts a frame that ends before its checksum."""
    file.seek(0)
    decompressor = zstandard.ZstdDecompressor().decompressobj()
    try:
        while not decompressor.eof and (content := file.read(io.DEFAULT_BUFFER_SIZE)):
            decompressor.decompress(content)
    except zstandard.ZstdError as error:
        raise StoreError(f"the file is not an intact backup: {error}") from error
    if not decompressor.eof:
        raise StoreError(_INCOMPLETE_MESSAGE)


def _iter_records(file: IO[bytes]) -> Iterator[_Header | _Rows | _End]:
    stream = io.BufferedReader(zstandard.ZstdDecompressor().stream_reader(file, closefd=False))
    try:
        while length := stream.read(_LENGTH_BYTES):
            yield _DECODER.decode(stream.read(int.from_bytes(length)))
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise StoreError(f"the file is not an intact backup: {error}") from error


def _insert_rows(transaction: Transaction, batch: _Rows) -> None:
    table, columns = batch.table, batch.columns
    if table not in _TABLE_KEYS or not set(columns) <= set(transaction.list_columns(table)):
        raise StoreError(f"the backup has unknown columns {columns} of table {table!r}")
    # The backup's row wins over an upload or a cached result that the store already has.
    assignments = ", ".join(f"{column} = excluded.{column}" for column in columns)
    # A token that the store has revoked stays revoked.
    assignments += " WHERE tokens.revoked_at IS NULL" * (table == "tokens")
    conflict = f"ON CONFLICT ({', '.join(_TABLE_KEYS[table])}) DO UPDATE SET {assignments}"
    if arrays := _convert_to_arrays(batch):
        sql = f"INSERT INTO {table} ({', '.join(arrays)}) {{rows}} {conflict}"
        transaction.insert_rows(sql, list(zip(*arrays.values(), strict=True)))
    else:
        placeholders = ", ".join("?" * len(columns))
        transaction.execute_many(
            f"INSERT INTO {table} ({', '.join(columns)}) VALUES ({placeholders}) {conflict}",
            (tuple(map(_replace_null_characters, row)) for row in batch.rows),
        )


def _convert_to_arrays(batch: _Rows) -> dict[str, Row] | None:
    """Return the columns that have a value, unless damage keeps one statement from taking them."""
    arrays = dict(zip(batch.columns, zip(*batch.rows, strict=True), strict=False))
    keys = set(zip(*(arrays.get(name, ()) for name in _TABLE_KEYS[batch.table]), strict=False))
    types = {name: set(map(type, values)) - {type(None)} for name, values in arrays.items()}
    has_null_character = any(
        "\0" in "".join(filter(None, arrays[name])) for name in arrays if types[name] == {str}
    )
    if len(keys) < len(batch.rows) or has_null_character or any(len(t) > 1 for t in types.values()):
        return None
    return {name: values for name, values in arrays.items() if types[name]}


def _replace_null_characters(value: object) -> object:
    """PostgreSQL refuses U+0000, which a flipped bit in SQLite can produce."""
    return value.replace("\0", "\N{REPLACEMENT CHARACTER}") if isinstance(value, str) else value
