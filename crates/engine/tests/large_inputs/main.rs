//! Tests that no statement holds the event loop, however large its inputs are.

mod harness;
mod poll_time;
mod samples;
mod shapes;

mod compilation;
mod growth;
mod registry;
mod sorted_aggregates;
mod statements;
mod workers;

#[global_allocator]
static ALLOCATOR: growth::CountingAllocator = growth::CountingAllocator;
