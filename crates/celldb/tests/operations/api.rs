//! The HTTP API of control.

use std::sync::Arc;

use celldb_config::{Address, ArchiveLocation, PortReservation};
use celldb_control::{Operation, StagedDatabase, StagingConflict};
use celldb_transport::{create_provider, load_gateway_client_tls};
use futures_util::future::join_all;
use serde_json::{Value, json};

use crate::harness::{TestRegion, connect, read_value, wait_until, write_value};
use crate::security::{connect_with_tls, enable_tls};

const ALL_SCOPES: &str = "--scope read,create,clone,credentials,delete";

struct ApiRegion {
    region: TestRegion,
    http: reqwest::Client,
    base_url: String,
    _port: PortReservation,
}

/// The status and the body of a response.
#[derive(Debug, PartialEq)]
struct Reply(u16, Value);

impl Reply {
    fn get_url(&self) -> &str {
        self.1["url"].as_str().unwrap_or_else(|| panic!("expected a URL in {self:?}"))
    }

    fn get_error(&self) -> (u16, &str) {
        (self.0, self.1["code"].as_str().unwrap_or_default())
    }
}

impl ApiRegion {
    async fn start(cell_count: u16, has_tls: bool) -> Self {
        let port = PortReservation::reserve(1).unwrap();
        let address = Address::new("127.0.0.1", port.get_base_port());
        let region = TestRegion::start_with(cell_count, |config, directory| {
            config.control.api_address = Some(address.clone());
            for cell in &mut config.cells {
                cell.archive = Some(ArchiveLocation::Directory(directory.join(&cell.name)));
                cell.settings.archive_interval_ms = 100;
            }
            if has_tls {
                enable_tls(config, directory);
            }
        })
        .await;
        drop(Arc::unwrap_or_clone(create_provider()).install_default());
        let mut builder = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0);
        if let Some(files) = region.get_config().security.get_tls_files("control") {
            let tls = load_gateway_client_tls(&files.ca_certificate).unwrap();
            builder = builder.tls_backend_preconfigured(tls);
        }
        let base_url = format!("{}://{address}/v1", if has_tls { "https" } else { "http" });
        Self { region, http: builder.build().unwrap(), base_url, _port: port }
    }

    async fn create_token(&self, arguments: &str) -> String {
        self.region.run(&format!("token create {arguments}")).await.unwrap().trim_end().to_owned()
    }

    /// `request` is the method, the path and optionally an idempotency key, separated by spaces.
    async fn try_send(&self, token: &str, request: &str, body: &Value) -> reqwest::Result<Reply> {
        let words = Vec::from_iter(request.split(' '));
        let url = format!("{}{}", self.base_url, words[1]);
        let mut request = self.http.request(words[0].parse().unwrap(), url).bearer_auth(token);
        if let Some(key) = words.get(2) {
            request = request.header("Idempotency-Key", *key);
        }
        let response = request.body(body.to_string()).send().await?;
        let status = response.status().as_u16();
        Ok(Reply(status, serde_json::from_slice(&response.bytes().await?).unwrap_or_default()))
    }

    async fn send(&self, token: &str, request: &str, body: Value) -> Reply {
        self.try_send(token, request, &body).await.unwrap()
    }

    /// Repeats the request as the manual tells a client to.
    async fn send_with_retries(&self, token: &str, request: &str, body: Value) -> Reply {
        let mut reply = None;
        wait_until("the API answers", async || {
            reply = self.try_send(token, request, &body).await.ok();
            let code = reply.as_ref().map(|reply| reply.get_error().1);
            code.is_some_and(|code| !["unavailable", "in_progress"].contains(&code))
        })
        .await;
        reply.unwrap()
    }
}

#[tokio::test]
async fn manages_a_database_from_creation_to_deletion() {
    let api = ApiRegion::start(1, false).await;
    let token = api.create_token(&format!("admin {ALL_SCOPES} --template base")).await;
    let base = api.send(&token, "POST /databases", json!({"name": "base"})).await;
    write_value(base.get_url(), 1).await;
    let shop =
        api.send(&token, "POST /databases", json!({"name": "shop", "template": "base"})).await;
    assert_eq!((shop.0, read_value(shop.get_url()).await), (201, Ok(1)));

    let new = api.send(&token, "POST /databases/shop/clones", json!({"name": "new"})).await;
    assert_eq!(read_value(new.get_url()).await, Ok(1));
    let client = connect(shop.get_url()).await.unwrap();
    // The archive dates commits by the log nodes' clocks, so the time keeps a distance from both.
    client.batch_execute("SELECT pg_sleep(1)").await.unwrap();
    let row = client.query_one("SELECT to_json(now()) #>> '{}'", &[]).await.unwrap();
    client.batch_execute("SELECT pg_sleep(1)").await.unwrap();
    client.batch_execute("UPDATE item SET value = 2").await.unwrap();
    let body = json!({"name": "old", "time": row.get::<_, &str>(0)});
    let old = api.send(&token, "POST /databases/shop/clones", body).await;
    assert_eq!(read_value(old.get_url()).await, Ok(1));

    let reader = api.send(&token, "GET /databases/shop/url?read_only=true", json!({})).await;
    assert!(reader.get_url().starts_with("postgresql://shop_readonly:"));
    let body = json!({"overlap_seconds": 600});
    let rotated = api.send(&token, "POST /databases/shop/rotate-password", body).await;
    assert_eq!(read_value(shop.get_url()).await, Ok(2));
    assert_eq!(
        api.send(&token, "POST /databases/shop/revoke-old-passwords", json!({})).await.0,
        204
    );
    assert_eq!(read_value(shop.get_url()).await, Err("28P01".to_owned()));
    assert_eq!(read_value(rotated.get_url()).await, Ok(2));

    assert_eq!(api.send(&token, "DELETE /databases/shop", json!({})).await.0, 204);
    let databases = ["new", "old"].map(|name| json!({"name": name, "cell": "cell1"}));
    let page = api.send(&token, "GET /databases?after=base", json!({})).await;
    assert_eq!(page, Reply(200, json!({"databases": databases, "next": null})));
    connect(base.get_url())
        .await
        .unwrap()
        .batch_execute("UPDATE item SET value = 3")
        .await
        .unwrap();
    let copy = api.region.create_database("--template base copy").await;
    assert_eq!(read_value(&copy).await, Ok(3));
}

#[tokio::test]
async fn copies_no_suspended_database() {
    let api = ApiRegion::start(1, false).await;
    let token = api.create_token(&format!("admin {ALL_SCOPES} --template shop")).await;
    write_value(&api.region.create_database("shop").await, 1).await;
    api.region.run("db suspend shop").await.unwrap();
    let clone = ("POST /databases/shop/clones key", json!({"name": "new"}));
    let copy = ("POST /databases", json!({"name": "new", "template": "shop"}));
    for (request, body) in [clone.clone(), copy] {
        let reply = api.send_with_retries(&token, request, body).await;
        assert_eq!(reply.get_error(), (403, "forbidden"), "{request}");
    }
    api.region.run("db resume shop").await.unwrap();
    let reply = api.send_with_retries(&token, clone.0, clone.1).await;
    assert_eq!(read_value(reply.get_url()).await, Ok(1));

    let time = celldb_archive::Timestamp::now().to_string();
    api.region.run("db suspend shop").await.unwrap();
    api.send_with_retries(&token, "DELETE /databases/shop", json!({})).await;
    let clone =
        async |body| api.send_with_retries(&token, "POST /databases/shop/clones", body).await;
    assert_eq!(clone(json!({"name": "last"})).await.get_error(), (403, "forbidden"));
    write_value(&api.region.create_database("shop").await, 2).await;
    assert_eq!(clone(json!({"name": "old", "time": time})).await.get_error(), (403, "forbidden"));
    assert_eq!(read_value(clone(json!({"name": "namesake"})).await.get_url()).await, Ok(2));
}

#[tokio::test]
async fn refuses_bad_requests_and_changes_nothing() {
    let api = ApiRegion::start(1, false).await;
    let reply = api.send_with_retries("a.b", "GET /databases", json!({})).await;
    assert_eq!(reply.get_error(), (401, "unauthenticated"));
    api.region.create_database("other tenant_a").await;
    let admin = api.create_token(&format!("admin {ALL_SCOPES}")).await;
    let tenants = api.create_token(&format!("tenants {ALL_SCOPES} --prefix tenant_")).await;
    let signup = api.create_token("signup --scope create").await;
    StagedDatabase::create(api.region.get_config(), None, "loading", StagingConflict::Fail)
        .await
        .unwrap();
    let forged = signup.replace("signup", "admin");
    let (invalid, forbidden) = ((400, "invalid_request"), (403, "forbidden"));
    for (token, request, body, expected) in [
        (&forged, "GET /databases", json!({}), (401, "unauthenticated")),
        (&signup, "GET /databases", json!({}), forbidden),
        (&signup, "GET /databases/other/url", json!({}), forbidden),
        (&signup, "DELETE /databases/other", json!({}), forbidden),
        (&signup, "POST /databases/other/clones", json!({"name": "b"}), forbidden),
        (&signup, "POST /databases/other/rotate-password", json!({}), forbidden),
        (&signup, "POST /databases/other/revoke-old-passwords", json!({}), forbidden),
        (&signup, "POST /databases", json!({"name": "b", "template": "other"}), forbidden),
        (&signup, "POST /databases key", json!({"name": "other"}), (409, "already_exists")),
        (&signup, "POST /databases", json!({"name": "other"}), (409, "already_exists")),
        (&tenants, "POST /databases", json!({"name": "b"}), forbidden),
        (&tenants, "POST /databases/other/clones", json!({"name": "tenant_b"}), forbidden),
        (&tenants, "POST /databases/tenant_a/clones", json!({"name": "b"}), forbidden),
        (&admin, "GET /databases/celldb_api/url", json!({}), forbidden),
        (&admin, "POST /databases", json!({"name": "a b"}), invalid),
        (&admin, "POST /databases", json!({"name": "b", "cel": "cell1"}), invalid),
        (&admin, "POST /databases", json!({"name": "b", "cell": "cell9"}), invalid),
        (&admin, "POST /databases", json!({"name": "b".repeat(20_000)}), invalid),
        (&admin, "POST /databases/other/clones", json!({"name": "b", "time": "now"}), invalid),
        (&admin, "POST /databases/none/clones", json!({"name": "b"}), (422, "source_unusable")),
        (&admin, "GET /databases/%ff/url", json!({}), invalid),
        (&admin, "DELETE /databases/none key", json!({}), (404, "not_found")),
        (&admin, "POST /databases/other/rotate-password?read_only=true", json!({}), invalid),
        (&admin, "DELETE /databases/other", json!({"cell": "cell2"}), invalid),
        (&admin, "POST /databases", json!({"name": "loading"}), (409, "already_exists")),
        (&admin, "POST /databases twice", json!({"name": "loading"}), (409, "already_exists")),
        (&admin, "POST /databases twice", json!({"name": "loading"}), (409, "already_exists")),
        (&admin, "PUT /databases", json!({}), (405, "method_not_allowed")),
    ] {
        assert_eq!(api.send(token, request, body).await.get_error(), expected, "{request}");
    }
    assert_eq!(api.region.run("db list").await.unwrap(), "celldb_api\nother\ntenant_a\n");
    let page = api.send(&tenants, "GET /databases", json!({})).await;
    assert_eq!(page.1["databases"], json!([{"name": "tenant_a", "cell": "cell1"}]));

    api.region.run("token revoke tenants").await.unwrap();
    assert_eq!(api.send(&tenants, "GET /databases", json!({})).await.0, 401);
    let listing = api.region.run("token list").await.unwrap();
    assert!(listing.contains("signup") && !listing.contains("tenants"), "{listing}");
    let store =
        connect(api.region.run("db url celldb_api").await.unwrap().trim_end()).await.unwrap();
    let widen = "UPDATE tokens SET permissions = replace(permissions, 'create', 'read')";
    store.batch_execute(widen).await.unwrap();
    assert_eq!(api.send(&signup, "GET /databases", json!({})).await.0, 401);
}

#[tokio::test]
async fn repeated_request_has_one_effect_also_if_its_completion_was_not_recorded() {
    let api = ApiRegion::start(2, false).await;
    let token = api.create_token(&format!("admin {ALL_SCOPES}")).await;
    let store =
        connect(api.region.run("db url celldb_api").await.unwrap().trim_end()).await.unwrap();
    let create = async |key: &str| {
        api.send(
            &token,
            &format!("POST /databases {key}"),
            json!({"name": "shop", "cell": "cell1"}),
        )
        .await
    };
    let shop = create("create").await;
    store.batch_execute("UPDATE requests SET is_complete = false").await.unwrap();
    for _ in 0..2 {
        assert_eq!(create("create").await, shop);
    }
    assert_eq!(create("other").await.get_error(), (409, "already_exists"));
    let reuse = api.send(&token, "POST /databases create", json!({"name": "b"})).await;
    assert_eq!(reuse.get_error(), (422, "key_reused"));
    api.region.run("db move --cell cell2 shop").await.unwrap();
    assert_eq!(create("create").await.0, 201);

    let rotate =
        async || api.send(&token, "POST /databases/shop/rotate-password rotate", json!({})).await;
    let rotated = rotate().await;
    assert_eq!(rotate().await, rotated);
    let undo_completion = "UPDATE requests SET is_complete = false,
        fingerprint = (SELECT fingerprint FROM requests WHERE key = 'create') WHERE key = 'rotate'";
    store.batch_execute(undo_completion).await.unwrap();
    assert_eq!(rotate().await, rotated);

    let delete = async || api.send(&token, "DELETE /databases/shop delete", json!({})).await;
    assert_eq!(delete().await.0, 204);
    let namesake = api.region.create_database("shop").await;
    write_value(&namesake, 5).await;
    assert_eq!(delete().await.0, 204);
    assert_eq!(create("create").await.get_error(), (409, "superseded"));
    assert_eq!(rotate().await.get_error(), (409, "superseded"));
    let undo_completion = "UPDATE requests SET is_complete = false WHERE key = 'delete'";
    store.batch_execute(undo_completion).await.unwrap();
    assert_eq!(delete().await.get_error(), (409, "superseded"));
    assert_eq!(read_value(&namesake).await, Ok(5));
}

#[tokio::test]
async fn repeated_rotation_does_not_adopt_another_change_of_the_password() {
    let api = ApiRegion::start(1, false).await;
    let token = api.create_token("admin --scope credentials").await;
    let store =
        connect(api.region.run("db url celldb_api").await.unwrap().trim_end()).await.unwrap();
    // An attempt then ends after it has stored the old password's fingerprint.
    let interrupt =
        "CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''x''; END';
        CREATE TRIGGER interrupt BEFORE UPDATE ON requests FOR EACH ROW
            WHEN (new.is_complete) EXECUTE FUNCTION fail()";
    store.batch_execute(interrupt).await.unwrap();
    let bodies = [json!({}), json!({"overlap_seconds": 600})];
    let commands: [&[&str]; 3] =
        [&["rotate-password"], &["rotate-password --overlap-seconds 3600"], &["delete", "create"]];
    let mut requests = Vec::new();
    for (body, commands) in bodies.iter().flat_map(|body| commands.map(|list| (body, list))) {
        let name = format!("shop{}", requests.len());
        api.region.create_database(&name).await;
        let request = format!("POST /databases/{name}/rotate-password {name}");
        assert_eq!(api.send(&token, &request, body.clone()).await.0, 503);
        requests.push((name, request, body, commands));
    }
    store.batch_execute("DROP TRIGGER interrupt ON requests").await.unwrap();
    for (name, request, body, commands) in requests {
        let url = api.region.run(&format!("db url {name}")).await.unwrap();
        let copy = "INSERT INTO requests (token_name, key, digest, fingerprint)
            SELECT token_name, key || $2, digest, $3 FROM requests WHERE key = $1";
        // This record is that of a request whose first attempt has had no effect.
        let fingerprint =
            Operation::compute_fingerprint(&api.region.get_config().control.secret, &url);
        store.execute(copy, &[&name, &"_refused", &fingerprint]).await.unwrap();
        assert_eq!(api.send(&token, &request, body.clone()).await.get_url(), url.trim_end());
        for command in commands {
            api.region.run(&format!("db {command} {name}")).await.unwrap();
        }
        let reply = api.send(&token, &format!("{request}_refused"), body.clone()).await;
        assert_eq!(reply.get_error(), (409, "superseded"), "{body} after {commands:?}");
    }
}

#[tokio::test]
async fn creates_each_database_once_over_tls_while_control_and_a_zone_fail() {
    let api = ApiRegion::start(1, true).await;
    let token = api.create_token("signup --scope create").await;
    let create_databases = async |client_index: usize| {
        let mut replies = Vec::new();
        for name in (0..8).map(|index| format!("shop_{client_index}_{index}")) {
            match (client_index, replies.len()) {
                (0, 2 | 6) => api.region.restart_node("control"),
                (1, 4) => {
                    ["gateway-a1", "compute-a1", "log-a1", "log-a2", "log-a3"].iter().for_each(
                        |node| api.region.region.kill_node(&format!("cell1-{node}")).unwrap(),
                    )
                }
                _ => {}
            }
            let request = format!("POST /databases {name}");
            replies.push(api.send_with_retries(&token, &request, json!({"name": name})).await);
        }
        replies
    };
    for reply in join_all((0..4).map(create_databases)).await.into_iter().flatten() {
        connect_with_tls(api.region.get_config(), reply.get_url()).await.unwrap();
    }
    assert_eq!(api.region.run("db list").await.unwrap().lines().count(), 4 * 8 + 1);
    let description = api.send("", "GET /openapi.json", json!({})).await.1;
    let parameter = &description["paths"]["/v1/databases"]["post"]["parameters"][0];
    assert_eq!(
        (&parameter["name"], &parameter["in"]),
        (&json!("Idempotency-Key"), &json!("header"))
    );
}

#[tokio::test]
async fn restore_keeps_revoked_tokens_revoked() {
    let api = ApiRegion::start(1, false).await;
    let kept_token = api.create_token("kept --scope read").await;
    let revoked_token = api.create_token("revoked --scope read").await;
    api.region.run("db restore celldb_api earlier").await.unwrap();
    api.region.run("token revoke revoked").await.unwrap();
    api.region.run("db delete celldb_api").await.unwrap();
    api.region.run("db restore earlier celldb_api").await.unwrap();
    for (token, status) in [(kept_token, 200), (revoked_token, 401)] {
        assert_eq!(api.send_with_retries(&token, "GET /databases", json!({})).await.0, status);
    }
}
