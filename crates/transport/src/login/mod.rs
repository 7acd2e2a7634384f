//! Logins as bounded work, which established sessions do not wait for.
//!
//! A thread of lower priority queues new clients and computes their TLS handshakes. The serving
//! event loop starts a few logins per turn. See `journal/reconnect-storms.md`.

mod admission;
mod queue;

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinSet, spawn_local, yield_now};

pub use self::admission::LoginSlot;
use self::admission::{AcceptedClient, admit_clients};

/// Each costs the event loop about as much as three requests.
const LOGINS_PER_TURN: usize = 4;
/// On a shared core, the event loop gets three quarters.
const PRIORITY_DECREMENT: i32 = 5;

/// A handle on the thread, which runs until the process ends.
#[derive(Clone)]
pub struct LoginThread(Handle);

impl LoginThread {
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        std::thread::Builder::new().name("login".to_owned()).spawn(move || {
            // On Linux, the priority belongs to the thread.
            if let Err(error) = rustix::process::nice(PRIORITY_DECREMENT) {
                tracing::warn!("cannot lower the priority of the login thread: {error}");
            }
            runtime.block_on(std::future::pending::<()>())
        })?;
        Ok(Self(handle))
    }

    /// Runs `handshake` on this thread. Dropping the result cancels it.
    pub async fn run_handshake<T: Send + 'static>(
        &self,
        handshake: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let mut tasks = JoinSet::new();
        tasks.spawn_on(handshake, &self.0);
        tasks.join_next().await.expect("the set has one task")?
    }

    /// Runs `serve` as a local task for each client of `listener`, forever. Each client holds one of
    /// `permits`; while none is left, new ones wait in the kernel's backlog.
    pub async fn serve_clients<F: Future<Output = ()> + 'static>(
        &self,
        listener: TcpListener,
        permits: Arc<Semaphore>,
        serve: impl Fn(TcpStream, LoginSlot) -> F,
    ) {
        let (sender, mut receiver) = mpsc::channel(2 * LOGINS_PER_TURN);
        self.0.spawn(admit_clients(listener, permits, sender));
        let mut logins = Vec::new();
        while receiver.recv_many(&mut logins, LOGINS_PER_TURN).await > 0 {
            for (AcceptedClient { socket, permit }, slot) in logins.drain(..) {
                match TcpStream::from_std(socket) {
                    Ok(socket) => {
                        let connection = serve(socket, slot);
                        spawn_local(async move { (connection.await, drop(permit)) });
                    }
                    Err(error) => tracing::warn!("cannot register a connection: {error}"),
                }
            }
            yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn event_loop_runs_while_a_handshake_computes() {
        let (sender, receiver) = std::sync::mpsc::channel();
        let thread = LoginThread::start().unwrap();
        let handshake = thread.run_handshake(async move {
            receiver.recv().unwrap();
            Ok(rustix::process::getpriority_process(None)?)
        });
        let request = async {
            yield_now().await;
            sender.send(()).unwrap();
        };
        let (priority, ()) = tokio::join!(handshake, request);
        let own_priority = rustix::process::getpriority_process(None).unwrap();
        assert_eq!(priority.unwrap(), (own_priority + PRIORITY_DECREMENT).min(19));
    }
}
