//! Repeats the statements of a test on the server `POSTGRES_URL`, at `SERIALIZABLE`.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::collections::hash_map::Entry;

use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};

thread_local! {
    static IS_COMPARING: Cell<bool> = const { Cell::new(false) };
}

/// Makes each later `run_test` of this test require that PostgreSQL reports 40001 if and only if the
/// engine does. No statement may wait for a lock. Without `POSTGRES_URL`, it has no effect.
pub fn compare_with_postgres() {
    IS_COMPARING.set(true);
}

/// The statements of all clients, in order of execution.
#[derive(Default)]
pub struct Schedule {
    client_count: Cell<usize>,
    statements: RefCell<Vec<(usize, String)>>,
    has_conflict: Cell<bool>,
}

impl Schedule {
    pub fn allocate_client_id(&self) -> usize {
        self.client_count.replace(self.client_count.get() + 1)
    }

    pub fn add_statement(&self, client_id: usize, sql: &str, has_conflict: bool) {
        if IS_COMPARING.get() {
            self.statements.borrow_mut().push((client_id, sql.to_owned()));
            self.has_conflict.update(|earlier| earlier || has_conflict);
        }
    }

    pub fn assert_postgres_outcome(&self) {
        let url = std::env::var("POSTGRES_URL").ok();
        let Some(url) = url.filter(|_| IS_COMPARING.get()) else { return };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let statements = self.statements.borrow();
        let expected = runtime.block_on(has_postgres_conflict(&url, &statements));
        assert_eq!(self.has_conflict.get(), expected, "PostgreSQL differs: {statements:?}");
    }
}

async fn has_postgres_conflict(url: &str, statements: &[(usize, String)]) -> bool {
    let schema = format!("schedule_{}", rand::random::<u64>());
    let administrator = connect_to_schema(url, &schema).await;
    administrator.batch_execute(&format!("CREATE SCHEMA {schema}")).await.unwrap();
    let (mut clients, mut has_conflict) = (HashMap::new(), false);
    for (client_id, sql) in statements {
        let client = match clients.entry(client_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(connect_to_schema(url, &schema).await),
        };
        if let Err(error) = client.batch_execute(sql).await {
            assert_eq!(
                error.code(),
                Some(&SqlState::T_R_SERIALIZATION_FAILURE),
                "{sql}: {error:?}"
            );
            has_conflict = true;
            break;
        }
    }
    drop(clients);
    administrator.batch_execute(&format!("DROP SCHEMA {schema} CASCADE")).await.unwrap();
    has_conflict
}

async fn connect_to_schema(url: &str, schema: &str) -> Client {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
    tokio::spawn(connection);
    let settings = format!(
        "SET search_path = {schema}; SET default_transaction_isolation = serializable;
         SET lock_timeout = '20s'"
    );
    client.batch_execute(&settings).await.unwrap();
    client
}
