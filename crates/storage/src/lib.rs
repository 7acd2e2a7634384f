//! A log node's disk: the write-ahead log that all groups share, and the page files.
//!
//! Everything here is synchronous and deterministic, with no threads and no clocks. Slow work is
//! returned as jobs, which a node runs on other threads and the simulator runs inline.
//! `docs/storage.md` describes the file formats.

mod disk;
mod error;
mod header;
mod log;
mod pages;

pub use disk::{AlignedBuffer, Disk, DiskFailure, DiskFile, DiskSnapshot, FileDisk, SimulatedDisk};
pub use error::{DamagedRecords, StorageError, is_out_of_space};
pub use log::{
    FlushJob, FlushResult, LogInspection, LogOptions, LogPosition, LogStore, MaintenanceJob,
    MaintenanceResult, OpenReport, ReadJob, ReadResult, RecordRead, inspect_log,
};
pub use pages::{
    CopyProgress, Direction, FetchToken, ForegroundWork, PageCommand, PageEvent, PageInspection,
    PageJob, PageOptions, PageProgress, PageService, PageSpace, Transfer,
};
