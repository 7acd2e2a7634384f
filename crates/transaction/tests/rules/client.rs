//! The statements of the tests, on tables of integers, as an executor would run them.

use std::ops::Bound;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use celldb_sql_types::{
    CaseMapping, Context, ContextSnapshot, SqlResult, TimeZone, Timestamp, Type, Value, sql_error,
};
use celldb_transaction::memory::MemoryDatabase;
use celldb_transaction::*;

/// The primary key, a column with an index, one with a unique index, and one that must not be negative.
pub type TestRow = [i64; 4];
pub const ID: usize = 0;
pub const GROUP: usize = 1;
pub const CODE: usize = 2;
pub const BALANCE: usize = 3;
pub const ACCOUNTS: TableId = 0;
pub const ENTRIES: TableId = 1;
pub const ANY: [i64; 2] = [i64::MIN, i64::MAX];

pub static CONTEXT: LazyLock<ContextSnapshot> = LazyLock::new(|| ContextSnapshot {
    enums: Vec::new(),
    case_mapping: CaseMapping::default(),
    time_zone: TimeZone::default(),
    transaction_time: Timestamp(0),
    statement_time: Timestamp(0),
    is_session_dependent: Arc::default(),
});

static TABLES: LazyLock<[Arc<TableSchema>; 2]> = LazyLock::new(|| {
    [ACCOUNTS, ENTRIES].map(|id| {
        let create_index = |column: usize, uniqueness| IndexSchema {
            id: 10 * (id + 1) + column as u32,
            keys: vec![KeySchema {
                source: KeySource::Column(column),
                data_type: Type::Int8,
                is_descending: false,
            }],
            uniqueness,
            predicate: None,
            used_columns: ColumnSet::from_iter([column]),
        };
        Arc::new(TableSchema {
            composite_columns: Vec::new(),
            id,
            columns: (1..=4).map(|id| ColumnSchema { id, data_type: Type::Int8 }).collect(),
            row_id_column: Some(ID),
            indexes: vec![
                create_index(GROUP, Uniqueness::NotUnique),
                create_index(CODE, Uniqueness::NullsDistinct),
            ],
            is_temporary: false,
            published: None,
        })
    })
});

pub fn create_database(limits: Limits, rows: &[(TableId, TestRow)]) -> MemoryDatabase {
    let database = MemoryDatabase::with_limits(limits);
    let transaction = database.begin(Isolation::Serializable);
    for table in TABLES.iter() {
        let indexes = (0..2).map(|index_number| SchemaChange::CreateIndex {
            table,
            index_number,
            carried_columns: &[],
        });
        for change in [SchemaChange::CreateTable(table)].into_iter().chain(indexes) {
            transaction.change_schema(change, &*CONTEXT).unwrap();
        }
    }
    for &(table_id, row) in rows {
        insert_row(&transaction, table_id, row).unwrap();
    }
    database.commit(transaction, &*CONTEXT).unwrap();
    database
}

/// Selects the rows whose `key_column` is within `bounds`, in the order of that column.
#[derive(Clone, Copy)]
pub struct Search {
    pub table_id: TableId,
    pub key_column: usize,
    pub bounds: [i64; 2],
    /// The other columns are returned as zeros.
    pub columns: &'static [usize],
    pub direction: Direction,
    pub limit: usize,
    /// A condition on `columns`.
    pub filter: Option<fn(&TestRow) -> bool>,
}

struct TestFilter(fn(&TestRow) -> bool);

impl RowFilter for TestFilter {
    fn matches_row(&self, row: &[Value], _: &dyn Context) -> SqlResult<bool> {
        Ok(self.0(&decode_row(row)))
    }
}

impl Search {
    pub fn new(table_id: TableId, key_column: usize, bounds: [i64; 2]) -> Self {
        let (columns, direction) = (&[ID, GROUP, CODE, BALANCE], Direction::Forward);
        Self { table_id, key_column, bounds, columns, direction, limit: usize::MAX, filter: None }
    }

    pub fn from_id(table_id: TableId, id: i64) -> Self {
        Self::new(table_id, ID, [id, id])
    }

    pub fn open_cursor(self, store: &dyn RowStore, command: &Command) -> SqlResult<Cursor> {
        let columns = self
            .columns
            .iter()
            .map(|&index| ScanColumn { column_index: index, output_index: index })
            .collect();
        let path = self.key_column.checked_sub(1).map_or(AccessPath::Table, AccessPath::Index);
        let scan = Arc::new(ScanSpec { table: get_table(self.table_id).clone(), path, columns });
        let filter = self.filter.map(|filter| Rc::new(TestFilter(filter)) as _);
        let mut cursor = store.open_cursor(command, &scan, filter)?;
        let [start, end] = self.bounds.map(|bound| [Value::Int(bound)]);
        let range = KeyRange { start: Bound::Included(&start[..]), end: Bound::Included(&end[..]) };
        cursor.seek(range, self.direction, &*CONTEXT).map(|()| cursor)
    }

    fn fetch_match(self, cursor: &mut Cursor) -> SqlResult<Option<(RowId, TestRow)>> {
        loop {
            match fetch_row(cursor)? {
                Some((_, row)) if self.filter.is_some_and(|filter| !filter(&row)) => {}
                found => return Ok(found),
            }
        }
    }
}

fn get_table(table_id: TableId) -> &'static Arc<TableSchema> {
    &TABLES[table_id as usize]
}

fn decode_row(values: &[Value]) -> TestRow {
    std::array::from_fn(|index| values[index].as_int().unwrap())
}

pub fn fetch_row(cursor: &mut Cursor) -> SqlResult<Option<(RowId, TestRow)>> {
    let mut values = [0; 4].map(Value::Int);
    Ok(cursor.fetch_row(&mut values, &*CONTEXT)?.map(|row_id| (row_id, decode_row(&values))))
}

pub fn begin_query(
    store: &dyn RowStore,
    kind: CommandKind,
    table_id: TableId,
) -> SqlResult<Command> {
    store.begin_command(
        kind,
        &[TableLock { table_id, mode: TableLockMode::AccessShare }],
        &*CONTEXT,
    )
}

fn begin_write(store: &dyn RowStore, kind: CommandKind, table_id: TableId) -> SqlResult<Command> {
    store.begin_command(
        kind,
        &[TableLock { table_id, mode: TableLockMode::RowExclusive }],
        &*CONTEXT,
    )
}

fn check_outcome(outcome: WriteOutcome) -> SqlResult<()> {
    match outcome {
        WriteOutcome::Written(_) => Ok(()),
        WriteOutcome::Duplicate(path) => Err(sql_error!(UNIQUE_VIOLATION, "duplicate in {path:?}")),
    }
}

pub fn select_rows(
    store: &dyn RowStore,
    kind: CommandKind,
    search: Search,
) -> SqlResult<Vec<TestRow>> {
    let mut cursor = search.open_cursor(store, &begin_query(store, kind, search.table_id)?)?;
    let rows = std::iter::from_fn(|| search.fetch_match(&mut cursor).transpose());
    rows.take(search.limit).map(|row| Ok(row?.1)).collect()
}

pub fn insert_row(
    store: &dyn RowStore,
    table_id: TableId,
    row: TestRow,
) -> SqlResult<Vec<TestRow>> {
    let command = begin_write(store, CommandKind::Plain, table_id)?;
    let values = Row::from(row.map(Value::Int));
    check_outcome(store.insert_row(&command, get_table(table_id), &values, &*CONTEXT)?)?;
    Ok(vec![row])
}

/// Inserts an entry whose keys no other transaction uses, and calls `now()`.
pub fn append_entry(transaction: &Transaction, row: TestRow) -> SqlResult<Vec<TestRow>> {
    let command = begin_write(transaction, CommandKind::Append, ENTRIES)?;
    if !transaction.is_snapshot_frozen() && transaction.prepare_transaction_time() {
        transaction.follow_increments(&*CONTEXT)?;
    }
    transaction.freeze_snapshot()?;
    let values = Row::from(row.map(Value::Int));
    check_outcome(transaction.insert_row(&command, get_table(ENTRIES), &values, &*CONTEXT)?)?;
    Ok(vec![row])
}

/// Inserts `row`, or adds its balance to the row that has its code. Returns the written row.
pub fn upsert_row(
    store: &dyn RowStore,
    table_id: TableId,
    row: TestRow,
) -> SqlResult<Vec<TestRow>> {
    let (command, table) =
        (begin_write(store, CommandKind::Locking, table_id)?, get_table(table_id));
    let (mode, used_columns) = (LockMode::NoKeyUpdate, ColumnSet::ALL);
    let request = Some(RowLockRequest { mode, wait_policy: WaitPolicy::Wait, used_columns });
    let (values, arbiter) = (Row::from(row.map(Value::Int)), AccessPath::Index(CODE - 1));
    let conflict = store.find_conflict(&command, table, arbiter, &values, request, &*CONTEXT)?;
    let Some(locked) = conflict.and_then(|conflict| conflict.locked_row) else {
        check_outcome(store.insert_row(&command, table, &values, &*CONTEXT)?)?;
        return Ok(vec![row]);
    };
    let mut sum = decode_row(&locked.values);
    sum[BALANCE] += row[BALANCE];
    let values = Row::from(sum.map(Value::Int));
    check_outcome(store.update_row(&command, table, &locked, &values, &*CONTEXT)?)?;
    Ok(vec![sum])
}

#[derive(Clone, Copy)]
pub enum Action {
    Lock(LockMode),
    SkipLocked,
    Assign(usize, i64),
    Delete,
}

/// Returns the old versions of the locked rows.
pub fn modify_rows(
    store: &dyn RowStore,
    kind: CommandKind,
    search: Search,
    action: Action,
) -> SqlResult<Vec<TestRow>> {
    let (command, table) = (begin_write(store, kind, search.table_id)?, get_table(search.table_id));
    let (mut cursor, mut rows) = (search.open_cursor(store, &command)?, Vec::new());
    let used_columns = search.columns.iter().copied().chain([search.key_column]).collect();
    let mut request =
        RowLockRequest { mode: LockMode::NoKeyUpdate, wait_policy: WaitPolicy::Wait, used_columns };
    match action {
        Action::Lock(mode) => request.mode = mode,
        Action::Assign(column, _) => request.used_columns.insert(column),
        Action::Delete => request.mode = LockMode::Delete,
        Action::SkipLocked => {
            request.wait_policy = WaitPolicy::SkipLocked;
            cursor.set_skips_locked_rows();
        }
    }
    while rows.len() < search.limit {
        let Some((row_id, _)) = search.fetch_match(&mut cursor)? else { return Ok(rows) };
        let locked = match store.lock_row(&command, table, row_id, request.clone(), &*CONTEXT)? {
            LockOutcome::Locked(locked) => locked,
            LockOutcome::Skipped => continue,
            outcome => panic!("a statement that can restart has got {outcome:?}"),
        };
        let mut row = decode_row(&locked.values);
        rows.push(std::array::from_fn(|index| {
            row[index] * i64::from(search.columns.contains(&index))
        }));
        match action {
            Action::Assign(column, value) => {
                row[column] = value;
                let values = Row::from(row.map(Value::Int));
                check_outcome(store.update_row(&command, table, &locked, &values, &*CONTEXT)?)?;
            }
            Action::Delete => store.delete_row(&command, table, &locked, &*CONTEXT)?,
            Action::Lock(_) | Action::SkipLocked => {}
        }
    }
    store.record_limit_reached(&command, search.table_id);
    Ok(rows)
}

struct BalanceIncrement(i64);

impl Increment for BalanceIncrement {
    fn get_key_columns(&self) -> ColumnSet {
        ColumnSet::from_iter([ID])
    }

    fn apply_to_row(&self, row: &mut [Value], _: &dyn Context) -> SqlResult<()> {
        let balance = decode_row(row)[BALANCE] + self.0;
        row[BALANCE] = Value::Int(balance);
        if balance < 0 { Err(sql_error!(CHECK_VIOLATION, "balance={balance}")) } else { Ok(()) }
    }
}

/// Returns one row of zeros if the account `id` exists.
pub fn increment_balance(store: &dyn RowStore, id: i64, amount: i64) -> SqlResult<Vec<TestRow>> {
    let kind = if amount < 0 { CommandKind::Locking } else { CommandKind::SharedIncrement };
    let command = begin_write(store, kind, ACCOUNTS)?;
    let search = Search { columns: &[], ..Search::from_id(ACCOUNTS, id) };
    let increment = Rc::new(BalanceIncrement(amount));
    let is_found = fetch_row(&mut search.open_cursor(store, &command)?)?.is_some()
        && store.increment_row(&command, get_table(ACCOUNTS), id, increment, &*CONTEXT)?;
    Ok(vec![[0; 4]; usize::from(is_found)])
}
