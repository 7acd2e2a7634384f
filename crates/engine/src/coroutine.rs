//! Stackful coroutines that are driven as futures, so that a statement can wait at any depth.

use std::cell::{Cell, RefCell};
use std::mem::ManuallyDrop;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

use crate::preemption::{clear_scope, suspend_scope};

/// Address space per coroutine. Only the touched part is resident: kilobytes for a payment, and
/// megabytes at the limits on the nesting of statements and calls.
pub(crate) const STACK_SIZE: usize = 8 << 20;
/// Mapping a stack costs about 15 µs, and reusing one about 10 ns.
const MAX_IDLE_STACKS: usize = 512;

/// The state of the coroutine that is running on this thread.
struct Running {
    yielder: *const Yielder<Waker, ()>,
    waker: Waker,
    resumed_at: Instant,
}

thread_local! {
    static RUNNING: Cell<Option<Running>> = const { Cell::new(None) };
    static COROUTINE_COUNT: Cell<usize> = const { Cell::new(0) };
    static IDLE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

/// Runs `function` on its own stack, where it may call [`block_on`].
///
/// Poll the future to completion. Dropping it earlier leaks the stack and all that it owns.
///
/// # Panics
/// Panics if the stack cannot be mapped, as any failed allocation does.
pub fn run_coroutine<T: 'static>(
    function: impl FnOnce() -> T + 'static,
) -> impl Future<Output = T> {
    let stack = IDLE_STACKS
        .with_borrow_mut(Vec::pop)
        .unwrap_or_else(|| DefaultStack::new(STACK_SIZE).expect("failed to map a coroutine stack"));
    let coroutine = Coroutine::with_stack(stack, |yielder: &Yielder<Waker, ()>, waker| {
        RUNNING.set(Some(Running { yielder, waker, resumed_at: Instant::now() }));
        function()
    });
    COROUTINE_COUNT.set(COROUTINE_COUNT.get() + 1);
    CoroutineFuture(Some(Box::new(coroutine)))
}

/// Returns the number of this thread's coroutines. The stack of each takes two memory mappings.
pub fn count_coroutines() -> usize {
    COROUTINE_COUNT.get()
}

/// Suspends the current coroutine until `future` is ready.
///
/// # Panics
/// Panics outside [`run_coroutine`].
pub fn block_on<F: Future>(future: F) -> F::Output {
    let mut future = pin!(future);
    loop {
        let running = RUNNING.take().expect("block_on was called outside a coroutine");
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&running.waker))
        {
            RUNNING.set(Some(running));
            return output;
        }
        let yielder = running.yielder;
        // SAFETY: `RUNNING` is set only while its coroutine runs, and the yielder lives on the
        // stack of that coroutine.
        let waker = suspend_scope(|| unsafe { &*yielder }.suspend(()));
        RUNNING.set(Some(Running { yielder, waker, resumed_at: Instant::now() }));
    }
}

/// Returns when the current coroutine was last resumed.
pub(crate) fn get_resume_time() -> Option<Instant> {
    let running = RUNNING.take();
    let resumed_at = running.as_ref().map(|running| running.resumed_at);
    RUNNING.set(running);
    resumed_at
}

pub fn is_on_coroutine() -> bool {
    get_resume_time().is_some()
}

struct CoroutineFuture<T>(Option<Box<Coroutine<Waker, (), T>>>);

impl<T> Future for CoroutineFuture<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        /// Clears `RUNNING` even if the coroutine panics.
        struct ClearRunning;
        impl Drop for ClearRunning {
            fn drop(&mut self) {
                RUNNING.set(None);
                clear_scope();
            }
        }

        let mut coroutine = self.0.take().expect("coroutine was polled after completion");
        let _clear_running = ClearRunning;
        match coroutine.resume(context.waker().clone()) {
            CoroutineResult::Yield(()) => {
                self.0 = Some(coroutine);
                Poll::Pending
            }
            CoroutineResult::Return(output) => {
                IDLE_STACKS.with_borrow_mut(|stacks| {
                    if stacks.len() < MAX_IDLE_STACKS {
                        stacks.push(coroutine.into_stack());
                    }
                });
                Poll::Ready(output)
            }
        }
    }
}

impl<T> Drop for CoroutineFuture<T> {
    fn drop(&mut self) {
        COROUTINE_COUNT.set(COROUTINE_COUNT.get() - 1);
        if let Some(suspended) = self.0.take_if(|coroutine| coroutine.started()) {
            let _leaked = ManuallyDrop::new(suspended);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn interleaves_blocked_coroutines() {
        let (request_sender, request_receiver) = oneshot::channel();
        let (reply_sender, reply_receiver) = oneshot::channel();
        let server =
            run_coroutine(move || reply_sender.send(block_on(request_receiver).unwrap() + 1));
        let client = run_coroutine(move || {
            request_sender.send(1).unwrap();
            block_on(reply_receiver)
        });
        assert_eq!(tokio::join!(server, client), (Ok(()), Ok(2)));
    }
}
