//! Closes files outside the event loop. Freeing the blocks of a large one takes seconds.

/// Drops `value` on a blocking thread, or at once outside a runtime.
pub fn drop_in_background(value: impl Send + 'static) {
    if let Ok(runtime) = tokio::runtime::Handle::try_current() {
        runtime.spawn_blocking(move || drop(value));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};
    use std::thread::{self, ThreadId};

    use super::*;

    struct DropReporter(Sender<ThreadId>);

    impl Drop for DropReporter {
        fn drop(&mut self) {
            self.0.send(thread::current().id()).unwrap();
        }
    }

    #[tokio::test]
    async fn drops_on_another_thread() {
        let (sender, receiver) = channel();
        drop_in_background(DropReporter(sender));
        assert_ne!(receiver.recv().unwrap(), thread::current().id());
    }
}
