//! One thread's request queue and connection pool for one database.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Notify;

use super::recorder::Recorder;
use super::requests::{self, PendingPayment};
use super::schedule::{Operation, Request};
use super::shared_model::SharedModel;
use super::{SaleOptions, audit, reuse, setup, sql};
use crate::postgres::{Client, ClientOptions, Connection, DatabaseUrl, QueryError, retry_until};

pub struct Tenant {
    pub name: String,
    /// The gateways of the zone that goes dark.
    dark_gateways: Vec<String>,
    /// The scheduled time of the last payment that succeeded.
    pub last_payment_offset: Cell<Option<Duration>>,
    model: Arc<SharedModel>,
    /// Never connected; the source of the pool's clients.
    prototype: Client,
    client_options: ClientOptions,
    request_timeout: Duration,
    queue: RefCell<VecDeque<Request>>,
    queue_changed: Notify,
    pool_size: Cell<usize>,
    target_pool_size: Cell<usize>,
}

impl Tenant {
    pub fn new(
        model: Arc<SharedModel>,
        url: &DatabaseUrl,
        options: &SaleOptions,
        dark_gateways: &[String],
    ) -> Self {
        // Not the tenant's index: a server that also places databases in turn would then pair each
        // gateway with its own zone's databases, and no surviving gateway would see a takeover.
        let host_index = (model.lock().dataset.seed % url.addresses.len() as u64) as usize;
        let client_options = ClientOptions {
            connect_timeout: options.connect_timeout,
            response_timeout: options.get_response_timeout(url.tcp_user_timeout),
            uses_keepalive: options.response_timeout.is_none(),
            statements: sql::STATEMENTS,
            settings: &[],
        };
        Self {
            name: url.database.clone(),
            dark_gateways: dark_gateways.to_vec(),
            last_payment_offset: Cell::new(None),
            model,
            prototype: Client::new(url, host_index, client_options),
            client_options,
            request_timeout: options.request_timeout,
            queue: RefCell::default(),
            queue_changed: Notify::new(),
            pool_size: Cell::new(0),
            target_pool_size: Cell::new(0),
        }
    }

    /// Loads the database, unless `should_reuse` and it is loaded, and opens `pool_size` connections.
    pub async fn prepare(
        self: &Rc<Self>,
        pool_size: usize,
        should_reuse: bool,
        recorder: &Rc<Recorder>,
    ) -> Result<(), QueryError> {
        let model = self.model.lock().clone();
        let mut loader = self.prototype.create_sibling(ClientOptions::default());
        let load_data = async |connection: &mut Connection| {
            if should_reuse && let Some(model) = reuse::adopt_data(connection, &model).await? {
                *self.model.lock() = model;
                return Ok(());
            }
            setup::load_tenant(connection, &model).await
        };
        self.model.loaded.get_or_try_init(|| loader.run_with_retries(load_data)).await?;
        loader.disconnect();
        self.target_pool_size.set(pool_size);
        for _ in 0..pool_size {
            let mut client = self.prototype.create_sibling(self.client_options);
            client.run_with_retries(async |_| Ok(())).await?;
            self.spawn_client(client, recorder);
        }
        Ok(())
    }

    /// Verifies every row of the database, and returns the number of rows.
    pub async fn audit(&self) -> Result<u64, QueryError> {
        let mut client = self.prototype.create_sibling(ClientOptions::default());
        let mut model = self.model.lock().clone();
        client
            .run_with_retries(async |connection| audit::audit_tenant(connection, &mut model).await)
            .await
    }

    pub fn submit(&self, request: Request) {
        self.queue.borrow_mut().push_back(request);
        self.queue_changed.notify_one();
    }

    pub fn resize_pool(self: &Rc<Self>, pool_size: usize, recorder: &Rc<Recorder>) {
        if self.target_pool_size.replace(pool_size) > pool_size {
            self.queue_changed.notify_waiters();
        }
        while self.pool_size.get() < pool_size {
            self.spawn_client(self.prototype.create_sibling(self.client_options), recorder);
        }
    }

    fn spawn_client(self: &Rc<Self>, client: Client, recorder: &Rc<Recorder>) {
        self.pool_size.update(|size| size + 1);
        tokio::task::spawn_local(self.clone().serve_queue(client, recorder.clone()));
    }

    async fn serve_queue(self: Rc<Self>, mut client: Client, recorder: Rc<Recorder>) {
        let uses_dark_gateway =
            self.dark_gateways.iter().any(|address| address == client.get_first_address());
        // A failure here is repeated, and counted, by the first request.
        let _ = client.connect().await;
        // A pool shrinks only once its backlog is gone.
        while self.pool_size.get() <= self.target_pool_size.get() || !self.queue.borrow().is_empty()
        {
            let Some(request) = self.queue.borrow_mut().pop_front() else {
                self.queue_changed.notified().await;
                continue;
            };
            let result = self.run_request(&mut client, request, &recorder).await;
            match &result {
                Ok(()) if request.operation.is_payment() => {
                    self.last_payment_offset.update(|last| last.max(Some(request.offset)));
                }
                Err(QueryError::WrongAnswer(_)) => client.disconnect(),
                _ => {}
            }
            recorder.finish_request(&self, uses_dark_gateway, request, result);
        }
        self.pool_size.update(|size| size - 1);
    }

    async fn run_request(
        &self,
        client: &mut Client,
        request: Request,
        recorder: &Recorder,
    ) -> Result<(), QueryError> {
        let deadline = recorder.get_start() + request.offset + self.request_timeout;
        if Instant::now() >= deadline {
            return Err(QueryError::Expired);
        }
        let Request { operation, selector, .. } = request;
        let model = &self.model;
        let mut payment = None;
        let mut run_attempt = async || {
            let connection = client.connect().await?;
            match operation {
                Operation::ReadBalance => requests::read_balance(connection, model, selector).await,
                Operation::ReadPayment => requests::read_payment(connection, model, selector).await,
                Operation::ReadLedger => requests::read_ledger(connection, model, selector).await,
                Operation::PipelinedPayment | Operation::InteractivePayment => {
                    let is_interactive = operation == Operation::InteractivePayment;
                    let payment =
                        payment.get_or_insert_with(|| PendingPayment::new(model, is_interactive));
                    payment.run_attempt(connection, model).await
                }
            }
        };
        let counted_attempt = async || {
            let start_time = Instant::now();
            let result = run_attempt().await.inspect_err(|error| recorder.count_error(error));
            result.inspect(|()| recorder.record_accepted_attempt(operation, start_time.elapsed()))
        };
        retry_until(deadline, counted_attempt).await
    }
}
