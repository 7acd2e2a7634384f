//! Answers the planner's questions, without any effect on the transaction.

use std::sync::Arc;

use celldb_sql_binder::CompileContext;
use celldb_sql_catalog::{Oid, Table};
use celldb_sql_planner::{SAMPLE_ROW_COUNT, SampleKey, Statistics};
use celldb_sql_types::{
    CaseMapping, Context, ContextSnapshot, EnumType, TimeContext, TimeZone, Timestamp, Value,
};
use celldb_transaction::{KeyRange, Row, ScanColumn, ScanSpec, TableSchema};

use super::DataStatement;
use crate::environment::Environment;
use crate::table_schema::find_access_path;

pub(super) struct Estimator<'a> {
    pub statement: &'a DataStatement,
    pub environment: &'a Environment<'a>,
}

impl Estimator<'_> {
    fn find_partition_sample(&self, table: &Table) -> Option<&super::PartitionSample> {
        self.statement.partition_samples.iter().find(|sample| sample.table_id == table.id)
    }

    fn find_schema(&self, table: &Table) -> Option<&Arc<TableSchema>> {
        self.statement.schemas.iter().find(|schema| schema.id == table.id)
    }
}

impl Statistics for Estimator<'_> {
    fn estimate_row_count(&self, table: &Table) -> Option<f64> {
        self.estimate_range(table, None, KeyRange::ALL)
    }

    fn estimate_range(
        &self,
        table: &Table,
        index_id: Option<Oid>,
        range: KeyRange<&[Value]>,
    ) -> Option<f64> {
        if let Some(sample) = self.find_partition_sample(table) {
            return sample.estimate_range(self, &self.statement.catalog, index_id, range);
        }
        let schema = self.find_schema(table)?;
        let path = find_access_path(schema, index_id).ok()?;
        Some(self.environment.store.estimate_range(schema, path, range, self).ok()?.entry_count)
    }

    fn peek_rows(
        &self,
        table: &Table,
        index_id: Option<Oid>,
        key: &[Value],
        row_count: usize,
    ) -> Option<Vec<Row>> {
        let table = Arc::clone(self.find_schema(table).filter(|_| !table.is_partitioned())?);
        let columns = (0..table.columns.len())
            .map(|index| ScanColumn { column_index: index, output_index: index })
            .collect();
        let scan =
            Arc::new(ScanSpec { path: find_access_path(&table, index_id).ok()?, table, columns });
        self.environment.store.peek_rows(&scan, KeyRange::from_prefix(key), row_count, self).ok()
    }

    fn sample_rows(&self, table: &Table) -> Option<Arc<[Row]>> {
        let Environment { store, host, .. } = self.environment;
        let catalog = &self.statement.catalog;
        let sample_table = |table: &Table, row_count| {
            store.sample_rows(self.find_schema(table)?, row_count, self).ok()
        };
        let read_sample = || match self.find_partition_sample(table) {
            Some(sample) => sample.sample_rows(self, catalog, sample_table).map(Into::into),
            None => sample_table(table, SAMPLE_ROW_COUNT).map(Into::into),
        };
        if catalog.is_edited() {
            return read_sample();
        }
        let key = SampleKey {
            database_name: host.get_database_name(),
            catalog_hash: catalog.get_hash(),
            table_id: table.id,
        };
        host.get_plan_cache().samples.get_or_read(
            key,
            self.estimate_row_count(table)?,
            host.estimate_time(),
            read_sample,
        )
    }
}

impl TimeContext for Estimator<'_> {
    fn get_time_zone(&self) -> TimeZone {
        self.environment.get_time_zone()
    }

    fn get_transaction_time(&self) -> Timestamp {
        self.environment.host.estimate_time()
    }
}

impl Context for Estimator<'_> {
    fn get_statement_time(&self) -> Timestamp {
        self.get_transaction_time()
    }

    fn get_clock_time(&self) -> Timestamp {
        self.get_transaction_time()
    }

    /// The planner calls no volatile function.
    fn fill_random_bytes(&self, _: &mut [u8]) {}

    fn get_case_mapping(&self) -> CaseMapping {
        self.environment.get_case_mapping()
    }

    fn find_enum(&self, oid: u32) -> Option<&EnumType> {
        self.environment.find_enum(oid)
    }

    fn create_snapshot(&self) -> ContextSnapshot {
        ContextSnapshot {
            time_zone: self.get_time_zone(),
            transaction_time: self.get_transaction_time(),
            statement_time: self.get_statement_time(),
            ..CompileContext::new(self.environment.catalog).create_snapshot()
        }
    }
}
