//! Which panics end only their session. The panic hook is global, so this is a process of its own.

use std::cell::{Cell, RefCell};
use std::panic::{self, AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{Engine, EngineOptions, Session, TransactionOptions, run_coroutine};
use celldb_protocol::DatabaseId;
use celldb_session::is_panic_confined;
use celldb_sql_executor::PlanCache;
use celldb_sql_types::{SqlResult, SqlState, Value};
use tokio::task::LocalSet;

thread_local! {
    static IS_LAST_PANIC_CONFINED: Cell<Option<bool>> = const { Cell::new(None) };
}

/// Returns whether a panic in the standard library, called from here, would be confined.
fn classify_library_panic() -> bool {
    classify_panic(|| drop(Vec::<String>::new().swap_remove(0)))
}

fn classify_panic(cause_panic: impl FnOnce()) -> bool {
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(|info| {
        IS_LAST_PANIC_CONFINED.set(info.location().map(is_panic_confined));
    }));
    let result = catch_unwind(AssertUnwindSafe(cause_panic));
    panic::set_hook(default_hook);
    assert!(result.is_err());
    IS_LAST_PANIC_CONFINED.take().unwrap()
}

/// Classifies a library's panic for each row of a running statement.
struct ClassifyingSink(Vec<bool>);

impl celldb_sql_executor::RowSink for ClassifyingSink {
    fn write_row(&mut self, _: &[Value]) -> SqlResult<()> {
        self.0.push(classify_library_panic());
        Ok(())
    }
}

#[tokio::test]
async fn confines_library_panics_only_under_sql_code() {
    let test = run_coroutine(|| {
        let engine = Engine::new(EngineOptions::default());
        let database = engine.open_database(DatabaseId(1), MemoryLog::new());
        let session = database.open_session(Rc::new(TestContext::default()));
        let run_as_sql_code = |classify: fn() -> bool| session.run_preemptible(|| Ok(classify()));
        assert!(!classify_library_panic());
        assert_eq!(run_as_sql_code(classify_library_panic), Ok(true));
        assert_eq!(
            run_as_sql_code(|| celldb_engine::run_in_host(classify_library_panic)),
            Ok(false)
        );
        assert_eq!(run_as_sql_code(|| classify_panic(|| panic!("not in an SQL crate"))), Ok(false));

        // The flag of the host's methods is cleared again, also after a wait inside one.
        let mut transaction = session.begin(TransactionOptions::default());
        let catalog = transaction.get_catalog().unwrap();
        let plan = PlanCache::new(0).prepare("SELECT pg_sleep(0.001)", &[], &catalog).unwrap();
        let mut sink = ClassifyingSink(Vec::new());
        transaction.execute(&plan, &[], &mut sink).unwrap();
        assert_eq!(sink.0, [true]);
        drop(transaction);

        // The row store asks for the lock timeout while it changes the table of locks.
        let context = Rc::new(TestContext::default());
        let (results, waiter) =
            (Rc::new(RefCell::new(Vec::new())), database.open_session(context.clone()));
        let observer_results = Rc::clone(&results);
        context.lock_timeout.set(Some(Duration::from_millis(1)));
        context.lock_wait_observer.get_or_init(|| {
            Box::new(move || observer_results.borrow_mut().push(classify_library_panic()))
        });
        let run_statement = |session: &Session, text| {
            let mut transaction = session.begin(TransactionOptions::default());
            let plan = PlanCache::new(0).prepare(text, &[], &transaction.get_catalog()?)?;
            transaction.execute(&plan, &[], &mut Vec::new()).map(|_| transaction)
        };
        let setup = run_statement(&session, "CREATE TABLE notes AS SELECT 1 AS id");
        setup.unwrap().commit(None).unwrap();
        let _holder = run_statement(&session, "DELETE FROM notes").unwrap();
        let error = run_statement(&waiter, "DELETE FROM notes").err().unwrap();
        assert_eq!((error.state, results.take()), (SqlState::LOCK_NOT_AVAILABLE, vec![false]));
    });
    LocalSet::new().run_until(test).await;
}
