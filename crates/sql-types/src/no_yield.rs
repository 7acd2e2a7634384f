//! Sections of code during which no other statement may run on the thread.
//!
//! Almost any operation on a value can yield, in [`count_steps`](crate::count_steps) or while it waits
//! for a worker. Inside a section it does neither, and a cancellation takes effect afterwards. The code
//! of a section must therefore be short, and must not wait for anything else.

use std::cell::{Cell, Ref, RefCell, RefMut};
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

thread_local! {
    static GUARD_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// A section lasts while its thread has one of these.
#[must_use]
pub struct NoYieldGuard(PhantomData<*const ()>);

impl NoYieldGuard {
    #[inline]
    pub fn begin() -> Self {
        GUARD_COUNT.set(GUARD_COUNT.get() + 1);
        Self(PhantomData)
    }

    #[inline]
    pub fn is_active() -> bool {
        GUARD_COUNT.get() > 0
    }

    /// Runs `suspend`, during which other statements run. Those never inherit a section.
    pub fn check_suspension<T>(suspend: impl FnOnce() -> T) -> T {
        debug_assert!(!Self::is_active(), "a statement waits while it has a NoYieldGuard");
        let guard_count = GUARD_COUNT.take();
        let output = suspend();
        GUARD_COUNT.set(guard_count);
        output
    }
}

impl Drop for NoYieldGuard {
    #[inline]
    fn drop(&mut self) {
        GUARD_COUNT.set(GUARD_COUNT.get().saturating_sub(1));
    }
}

/// A `RefCell` that several sessions use. Each borrow is a section, so no other session can meet it.
#[derive(Default)]
pub struct SharedCell<T>(RefCell<T>);

/// A borrow of a [`SharedCell`], or the guard of a lock, for which another statement would block the thread.
pub struct SharedBorrow<Reference> {
    reference: Reference,
    _guard: NoYieldGuard,
}

impl<Reference> SharedBorrow<Reference> {
    #[inline]
    pub fn new(reference: Reference) -> Self {
        Self { reference, _guard: NoYieldGuard::begin() }
    }
}

impl<T> SharedCell<T> {
    pub fn new(value: T) -> Self {
        Self(RefCell::new(value))
    }

    #[inline]
    #[track_caller]
    pub fn borrow(&self) -> SharedBorrow<Ref<'_, T>> {
        SharedBorrow::new(self.0.borrow())
    }

    #[inline]
    #[track_caller]
    pub fn borrow_mut(&self) -> SharedBorrow<RefMut<'_, T>> {
        SharedBorrow::new(self.0.borrow_mut())
    }

    #[track_caller]
    pub fn replace(&self, value: T) -> T {
        self.0.replace(value)
    }

    #[track_caller]
    pub fn take(&self) -> T
    where
        T: Default,
    {
        self.0.take()
    }
}

impl<Reference: Deref> Deref for SharedBorrow<Reference> {
    type Target = Reference::Target;

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.reference
    }
}

impl<Reference: DerefMut> DerefMut for SharedBorrow<Reference> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.reference
    }
}
