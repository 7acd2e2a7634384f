//! The logins of roles.

use tokio_postgres::Client;

use crate::harness::{TestRegion, connect, get_sqlstate, read_value, wait_until, write_value};
use crate::restore::enable_archive;

const CREATE_CLERK: &str = "CREATE USER clerk PASSWORD 'secret'; GRANT SELECT ON item TO clerk";

/// Replaces the user and the password of `url` by `credentials`.
fn replace_credentials(url: &str, credentials: &str) -> String {
    format!("postgresql://{credentials}@{}", url.split_once('@').unwrap().1)
}

/// Creates the database `shop`. Returns a client of its owner, and the URL of the role `clerk`.
async fn create_shop(region: &TestRegion) -> (Client, String) {
    let url = region.create_database("--cell cell1 shop").await;
    write_value(&url, 1).await;
    let owner = connect(&url).await.unwrap();
    owner.batch_execute(CREATE_CLERK).await.unwrap();
    (owner, replace_credentials(&url, "clerk:secret"))
}

async fn run_sql(client: &Client, sql: &str) -> Result<(), String> {
    client.batch_execute(sql).await.map_err(get_sqlstate)
}

#[tokio::test]
async fn login_checks_password_and_attributes() {
    let region = TestRegion::start(1).await;
    let (owner, url) = create_shop(&region).await;
    for credentials in ["clerk:wrong", "missing:secret", "shop:secret"] {
        let result = read_value(&replace_credentials(&url, credentials)).await;
        assert_eq!(result, Err("28P01".to_owned()), "{credentials}");
    }
    for (restriction, undo, expected) in [
        ("ALTER ROLE clerk NOLOGIN", "ALTER ROLE clerk LOGIN", "28000"),
        ("ALTER ROLE clerk PASSWORD NULL", "ALTER ROLE clerk PASSWORD 'secret'", "28P01"),
        (
            "ALTER ROLE clerk VALID UNTIL '2000-01-01'",
            "ALTER ROLE clerk VALID UNTIL 'infinity'",
            "28P01",
        ),
        ("ALTER ROLE clerk CONNECTION LIMIT 0", "ALTER ROLE clerk CONNECTION LIMIT -1", "53300"),
        (
            "REVOKE CONNECT ON DATABASE shop FROM PUBLIC",
            "GRANT CONNECT ON DATABASE shop TO clerk",
            "42501",
        ),
    ] {
        run_sql(&owner, restriction).await.unwrap();
        assert_eq!(read_value(&url).await, Err(expected.to_owned()), "{restriction}");
        run_sql(&owner, undo).await.unwrap();
        assert_eq!(read_value(&url).await, Ok(1), "{undo}");
    }
}

#[tokio::test]
async fn session_keeps_to_the_privileges_of_its_role() {
    let region = TestRegion::start(1).await;
    let (owner, url) = create_shop(&region).await;
    let clerk = connect(&url).await.unwrap();
    for sql in ["SET ROLE shop", "SET SESSION AUTHORIZATION shop", "ALTER ROLE clerk BYPASSRLS"] {
        assert_eq!(run_sql(&clerk, sql).await, Err("42501".to_owned()), "{sql}");
    }
    for reset in ["RESET ROLE", "RESET ALL", "DISCARD ALL", "RESET SESSION AUTHORIZATION"] {
        run_sql(&clerk, reset).await.unwrap();
        assert_eq!(run_sql(&clerk, "DELETE FROM item").await, Err("42501".to_owned()), "{reset}");
    }
    for option in ["role%3Dshop", "session_authorization%3Dshop"] {
        if let Ok(client) = connect(&format!("{url}&options=-c%20{option}")).await {
            assert!(run_sql(&client, "DELETE FROM item").await.is_err(), "{option}");
        }
    }

    let statement = clerk.prepare("TABLE item").await.unwrap();
    clerk.query(&statement, &[]).await.unwrap();
    run_sql(&owner, "REVOKE SELECT ON item FROM clerk; ALTER ROLE clerk RENAME TO cashier")
        .await
        .unwrap();
    assert_eq!(get_sqlstate(clerk.query(&statement, &[]).await.unwrap_err()), "42501");
    let row = clerk.query_one("SELECT session_user::text", &[]).await.unwrap();
    assert_eq!(row.get::<_, &str>(0), "cashier");

    let statement = owner.prepare("TABLE item").await.unwrap();
    owner.query(&statement, &[]).await.unwrap();
    run_sql(&owner, "SET ROLE cashier").await.unwrap();
    assert_eq!(get_sqlstate(owner.query(&statement, &[]).await.unwrap_err()), "42501");
    run_sql(&owner, "DISCARD ALL").await.unwrap();
    run_sql(&owner, "TABLE item").await.unwrap();
}

#[tokio::test]
async fn open_transaction_of_role_does_not_block_nologin() {
    let region = TestRegion::start(1).await;
    let (owner, url) = create_shop(&region).await;
    let clerk = connect(&url).await.unwrap();
    run_sql(&clerk, "BEGIN; ALTER ROLE clerk PASSWORD 'other'").await.unwrap();
    run_sql(&owner, "SET lock_timeout = '20s'; ALTER ROLE clerk NOLOGIN").await.unwrap();
    run_sql(&clerk, "COMMIT").await.unwrap_err();
    assert_eq!(read_value(&url).await, Err("28000".to_owned()));
}

#[tokio::test]
async fn copy_of_database_has_no_passwords() {
    let region = TestRegion::start_with(1, enable_archive).await;
    create_shop(&region).await;
    for command in ["db restore shop restored", "db create --template shop clone"] {
        let owner_url = region.run(command).await.unwrap().trim_end().to_owned();
        let url = replace_credentials(&owner_url, "clerk:secret");
        let owner = connect(&owner_url).await.unwrap();
        assert_eq!(read_value(&url).await, Err("28P01".to_owned()), "{command}");
        run_sql(&owner, "ALTER ROLE clerk PASSWORD 'secret'").await.unwrap();
        assert_eq!(read_value(&url).await, Ok(1), "{command}");
    }

    let owner = connect(&region.create_database("--template shop clerk").await).await.unwrap();
    let query = "SELECT count(*) = count(DISTINCT rolname) FROM pg_roles";
    assert!(owner.query_one(query, &[]).await.unwrap().get::<_, bool>(0));
}

#[tokio::test]
async fn settings_of_copy_select_the_same_roles() {
    let region = TestRegion::start_with(1, enable_archive).await;
    let (owner, _) = create_shop(&region).await;
    let definitions = "CREATE ROLE reports; GRANT shop, reports TO clerk;
        ALTER ROLE clerk SET role = shop; ALTER DATABASE shop SET role = shop_readonly;
        CREATE FUNCTION report(int) RETURNS name SET role = reports RETURN current_user;
        CREATE FUNCTION run() RETURNS name SET role = shop RETURN current_user;
        CREATE FUNCTION pg_temp.run_once() RETURNS name SET role = shop RETURN current_user";
    run_sql(&owner, definitions).await.unwrap();
    let query = "SELECT oid FROM pg_roles, unnest(ARRAY[current_user, report(1), run()])
        WITH ORDINALITY AS users (name, position) WHERE rolname = name ORDER BY position";
    let read_role_ids = async |url: &str| {
        let (owner, mut ids) = (connect(url).await.unwrap(), Vec::<u32>::new());
        run_sql(&owner, "SET ROLE NONE; ALTER ROLE clerk PASSWORD 'secret'").await.unwrap();
        for url in [url, &replace_credentials(url, "clerk:secret")] {
            let rows = connect(url).await.unwrap().query(query, &[]).await.unwrap();
            ids.extend(rows.iter().map(|row| row.get::<_, u32>(0)));
        }
        ids
    };
    let expected = read_role_ids(region.run("db url shop").await.unwrap().trim_end()).await;
    assert_eq!(expected.len(), 6);
    for names in ["shop reports", "reports copy"] {
        let url = region.run(&format!("db restore {names}")).await.unwrap();
        assert_eq!(read_role_ids(url.trim_end()).await, expected, "{names}");
    }
}

#[tokio::test]
async fn password_works_after_rotation_and_move() {
    let region = TestRegion::start(2).await;
    let (_, url) = create_shop(&region).await;
    let clerk = connect(&url).await.unwrap();
    for command in ["db rotate-password shop", "db move --cell cell2 shop"] {
        let new_url = region.run(command).await.unwrap();
        for url in [&url, &replace_credentials(new_url.trim_end(), "clerk:secret")] {
            wait_until("the role logs in", async || read_value(url).await == Ok(1)).await;
        }
        assert_eq!(run_sql(&clerk, "DELETE FROM item").await, Err("42501".to_owned()));
    }
}

#[tokio::test]
async fn login_works_without_zone_and_control() {
    let region = TestRegion::start(1).await;
    let (_, url) = create_shop(&region).await;
    region.region.kill_node("control").unwrap();
    for zone in ["a", "b", "c"] {
        let nodes = || region.get_config().cells[0].nodes.iter().filter(|node| node.zone == zone);
        nodes().for_each(|node| region.region.kill_node(&node.name).unwrap());
        wait_until("the role logs in", async || read_value(&url).await == Ok(1)).await;
        nodes().for_each(|node| region.region.start_node(&node.name).unwrap());
    }
}

#[tokio::test]
async fn name_of_read_only_user_is_not_truncated() {
    let region = TestRegion::start(1).await;
    for name in ["t".repeat(58), "t".repeat(63)] {
        let url = region.create_database(&name).await;
        write_value(&url, 1).await;
        let (owner, other) = (connect(&url).await.unwrap(), format!("{}_readonly", "r".repeat(60)));
        let result = run_sql(&owner, &format!("CREATE ROLE {name}_readonly")).await;
        assert_eq!(result, Err("42710".to_owned()));
        let definitions = format!(
            "CREATE ROLE analyst; GRANT {name}_readonly TO analyst;
            CREATE ROLE {other} IN ROLE \"{name}_readonly\""
        );
        run_sql(&owner, &definitions).await.unwrap();
        for selection in [
            "ROLE analyst".to_owned(),
            format!("ROLE {other}"),
            format!("ROLE {}", &other[..63]),
            format!("role = {name}_READONLY"),
            format!("SESSION AUTHORIZATION {name}_readonly"),
        ] {
            run_sql(&owner, &format!("SET {selection}; TABLE item")).await.unwrap();
            let result = run_sql(&owner, "DELETE FROM item").await;
            assert_eq!(result, Err("42501".to_owned()), "{selection}");
        }
    }
}
