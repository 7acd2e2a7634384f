//! Accepts every client at once, and starts only as many logins as can complete in time.

use std::io;
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::unix::AsyncFd;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until, timeout};

use super::queue::LoginQueue;
use crate::client_socket::read_tcp_info;
use crate::socket::ACCEPT_RETRY_INTERVAL;

/// Bounds the handshake work that one turn of the login thread can add to the next.
const SLOT_COUNT: usize = 16;
/// A client that is slow or silent holds its slot for only this long, and then continues without.
/// Such clients are thus admitted at about 3,000 a second.
const SLOT_TIMEOUT: Duration = Duration::from_millis(5);
const PURGE_INTERVAL: Duration = Duration::from_millis(500);
/// Keeps a flood of connections from stopping the logins in progress.
const MAX_ACCEPTS_PER_TURN: usize = 4096;
/// `TCP_ESTABLISHED` of Linux.
const ESTABLISHED_STATE: u8 = 1;
/// The length and the code of a CancelRequest, whose sender need not wait for an answer.
const CANCEL_REQUEST_PREFIX: [u8; 8] = [0, 0, 0, 16, 4, 210, 22, 46];

/// Dropping it reports that the login has ended, so that the next one can start.
pub struct LoginSlot {
    _sender: oneshot::Sender<()>,
}

pub(super) struct AcceptedClient {
    pub socket: TcpStream,
    pub permit: OwnedSemaphorePermit,
}

/// Passes the clients of `listener` to `logins`, until that closes.
pub(super) async fn admit_clients(
    listener: TcpListener,
    permits: Arc<Semaphore>,
    logins: mpsc::Sender<(AcceptedClient, LoginSlot)>,
) {
    // SAFETY: the listener owns its descriptor, and is never replaced.
    let listener =
        unsafe { AsyncFd::register(listener) }.expect("a new listener can be registered");
    let (mut queue, slots) = (LoginQueue::new(), Arc::new(Semaphore::new(SLOT_COUNT)));
    let (mut purge_timer, mut retry_time) = (interval(PURGE_INTERVAL), None);
    purge_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let wait_for_client = async {
            if let Some(time) = retry_time {
                sleep_until(time).await;
            }
            drop(permits.acquire().await);
            listener.readable().await
        };
        let wait_for_slot =
            async { (Arc::clone(&slots).acquire_owned().await, logins.reserve().await) };
        tokio::select! {
            () = logins.closed() => return,
            Ok(mut readiness) = wait_for_client => {
                let result = readiness.try_io(|_| accept_clients(listener.get_ref(), &permits, &mut queue));
                retry_time = result.ok().and_then(Result::err).map(|error| {
                    tracing::warn!("cannot accept a connection: {error}");
                    Instant::now() + ACCEPT_RETRY_INTERVAL
                });
            }
            (Ok(slot), Ok(login)) = wait_for_slot, if !queue.is_empty() => {
                if let Some(client) = queue.pop(Instant::now(), is_waiting) {
                    let (sender, receiver) = oneshot::channel();
                    tokio::spawn(async move { (timeout(SLOT_TIMEOUT, receiver).await, drop(slot)) });
                    login.send((client, LoginSlot { _sender: sender }));
                }
            }
            _ = purge_timer.tick() => {
                queue.remove_departed_clients(Instant::now(), is_waiting);
                metrics::gauge!("celldb_waiting_logins").set(queue.len() as f64);
            }
        }
    }
}

fn accept_clients(
    listener: &TcpListener,
    permits: &Arc<Semaphore>,
    queue: &mut LoginQueue<AcceptedClient>,
) -> io::Result<()> {
    for _ in 0..MAX_ACCEPTS_PER_TURN {
        let Ok(permit) = Arc::clone(permits).try_acquire_owned() else { break };
        let (socket, _) = listener.accept()?;
        socket.set_nonblocking(true)?;
        // A client sends its first packet at once, so this is its time in the kernel's backlog.
        let age_ms = read_tcp_info(socket.as_raw_fd()).map_or(0, |info| info.tcpi_last_data_recv);
        let arrival_time = Instant::now() - Duration::from_millis(age_ms.into());
        queue.push(AcceptedClient { socket, permit }, arrival_time);
    }
    Ok(())
}

fn is_waiting(AcceptedClient { socket, .. }: &AcceptedClient) -> bool {
    let mut prefix = [0; CANCEL_REQUEST_PREFIX.len()];
    read_tcp_info(socket.as_raw_fd()).is_some_and(|info| info.tcpi_state == ESTABLISHED_STATE)
        || (socket.peek(&mut prefix).is_ok() && prefix == CANCEL_REQUEST_PREFIX)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn closed_client_waits_only_if_it_has_sent_a_cancellation() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let permits = Arc::new(Semaphore::new(1));
        let tls_request = [0, 0, 0, 8, 4, 210, 22, 47];
        for (prefix, expected) in [(tls_request, false), (CANCEL_REQUEST_PREFIX, true)] {
            let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            sender.write_all(&prefix).unwrap();
            let permit = Arc::clone(&permits).try_acquire_owned().unwrap();
            let mut client = AcceptedClient { socket: listener.accept().unwrap().0, permit };
            assert!(is_waiting(&client));
            drop(sender);
            let descriptor = client.socket.as_raw_fd();
            while read_tcp_info(descriptor).unwrap().tcpi_state == ESTABLISHED_STATE {
                std::thread::yield_now();
            }
            assert_eq!(is_waiting(&client), expected);
            assert_eq!(client.socket.read(&mut [0; 16]).unwrap(), prefix.len());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn starts_a_bounded_number_of_logins_and_outlasts_silent_clients() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let connect = |_| TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let _clients = Vec::from_iter((0..SLOT_COUNT + 2).map(connect));
        let (sender, mut logins) = mpsc::channel(2 * SLOT_COUNT);
        tokio::spawn(admit_clients(listener, Arc::new(Semaphore::new(1000)), sender));
        let mut started_logins = vec![logins.recv().await];
        let start_time = Instant::now();
        while let Ok(login) = timeout(SLOT_TIMEOUT / 5, logins.recv()).await {
            started_logins.push(login);
        }
        assert_eq!(started_logins.len(), SLOT_COUNT);

        started_logins.pop();
        started_logins.push(logins.recv().await);
        assert!(start_time.elapsed() < SLOT_TIMEOUT, "an ended login must free its slot");
        logins.recv().await.unwrap();
        assert!(start_time.elapsed() >= SLOT_TIMEOUT);
    }
}
