//! `celldb plan`: sizes a fixed pool for a workload.

use std::io::{Write, stdout};

use anyhow::Context;
use celldb_config::{CellSettings, DiskPlan};
use celldb_control::get_node_resources;
use celldb_placement::busiest_database::{
    MAX_DATABASE_RATE, check_busiest_rate, estimate_busiest_rate,
};
use celldb_placement::capacity::{DatabaseDemand, list_database_limits, plan_cache_mib, plan_pool};
use celldb_protocol::map::Role;
use clap::value_parser;

use crate::table::format_table;

#[derive(clap::Args)]
pub struct PlanArgs {
    /// Databases in the region
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    databases: u32,
    /// The total size of the databases, in GiB
    #[arg(long, value_name = "GIB")]
    data_gib: u32,
    /// Requests per second at peak, one in five of them a write transaction
    #[arg(long, value_name = "RATE")]
    requests_per_second: u32,
    /// Those of the busiest database [default: its share of a cell by Zipf's law]
    #[arg(long, value_name = "RATE")]
    busiest_requests_per_second: Option<u32>,
    /// Open client connections at peak [default: two per database]
    #[arg(long)]
    connections: Option<u32>,
    /// Tables per database, counting a schema that tenants share once
    #[arg(long, value_name = "N", default_value_t = CellSettings::default().planned_tables as u32)]
    tables: u32,
    /// The most databases that one cell holds
    #[arg(long, value_name = "N", default_value_t = 4000, value_parser = value_parser!(u32).range(1..))]
    databases_per_cell: u32,
    /// Disk space for pages on each log node, in GiB
    #[arg(long, value_name = "GIB", default_value_t = 2048, value_parser = value_parser!(u32).range(1..))]
    page_disk_gib: u32,
    /// Small random reads and writes per second that the disk of each log node sustains
    #[arg(long, value_name = "RATE", default_value_t = CellSettings::default().disk_iops)]
    #[arg(value_parser = value_parser!(u64).range(1..=1 << 30))]
    disk_iops: u64,
    /// Page cache of each compute node, in MiB. It is raised if the data needs more
    #[arg(long, value_name = "MIB", default_value_t = CellSettings::default().compute_cache_mib)]
    #[arg(value_parser = value_parser!(u64).range(1..=1 << 24))]
    compute_cache_mib: u64,
    /// How long each cell must serve its peak without a zone
    #[arg(long, value_name = "HOURS", default_value_t = 24, value_parser = value_parser!(u16).range(1..))]
    outage_hours: u16,
}

/// Returns the given or estimated rate of the busiest database, if one owner can serve it.
fn find_busiest_rate(
    arguments: &PlanArgs,
    databases_per_cell: usize,
    demand: &DatabaseDemand,
) -> anyhow::Result<f64> {
    let mean_rate = demand.requests_per_second;
    let given_rate = arguments.busiest_requests_per_second.map(f64::from);
    check_busiest_rate(given_rate.unwrap_or(0.0), mean_rate)?;
    let rate = given_rate.unwrap_or_else(|| estimate_busiest_rate(databases_per_cell, mean_rate));
    check_busiest_rate(rate, mean_rate)
        .context("by Zipf's law; --busiest-requests-per-second replaces that estimate")?;
    Ok(rate.max(mean_rate))
}

pub fn run(arguments: &PlanArgs) -> anyhow::Result<()> {
    let cell_count = arguments.databases.div_ceil(arguments.databases_per_cell) as usize;
    let databases_per_cell = (arguments.databases as usize).div_ceil(cell_count);
    let divide = |total: u32| f64::from(total) / f64::from(arguments.databases);
    let demand = DatabaseDemand {
        requests_per_second: divide(arguments.requests_per_second),
        connection_count: arguments.connections.map_or(2.0, divide),
        size_mib: divide(arguments.data_gib) * 1024.0,
        table_count: arguments.tables.into(),
    };
    let busiest_rate = find_busiest_rate(arguments, databases_per_cell, &demand)?;
    let mut settings = CellSettings {
        disk_iops: arguments.disk_iops,
        compute_cache_mib: arguments.compute_cache_mib,
        page_disk_mib: u64::from(arguments.page_disk_gib) * 1024,
        planned_outage_hours: arguments.outage_hours.into(),
        planned_requests_per_second: demand.requests_per_second,
        planned_connections: demand.connection_count,
        planned_size_mib: demand.size_mib,
        planned_tables: demand.table_count,
        ..CellSettings::default()
    };
    let pool = plan_pool(databases_per_cell, &demand, &get_node_resources(&settings))?;
    settings.compute_cache_mib =
        plan_cache_mib(databases_per_cell, &demand, &pool).max(settings.compute_cache_mib);
    let limits = list_database_limits(&pool, &demand, &get_node_resources(&settings));

    let format_role = |(role, [per_zone, ..]): (Role, [usize; 3])| {
        let limit = limits
            .iter()
            .find(|limit| limit.resource.get_role() == role)
            .expect("every role has a limit");
        [
            role.to_string(),
            per_zone.to_string(),
            (per_zone * 3).to_string(),
            (per_zone * 3 * cell_count).to_string(),
            limit.resource.to_string(),
            format!("{}%", databases_per_cell * 100 / limit.database_count),
        ]
    };
    let header = ["ROLE", "PER ZONE", "PER CELL", "TOTAL", "LIMITED BY", "SHARE OF LIMIT"];
    let roles = [
        (Role::Gateway, pool.gateways),
        (Role::Compute, pool.compute_nodes),
        (Role::Log, pool.log_nodes),
    ];
    let table = format_table(header, roles.into_iter().map(format_role));
    // A router relays the connections and bytes of one gateway.
    let routers_per_zone = pool.gateways[0];
    let router_count = routers_per_zone * 3 * cell_count;
    let DatabaseDemand { requests_per_second, connection_count, size_mib, table_count } = demand;
    let (disk, outage_hours) = (DiskPlan::new(&settings, &pool), settings.planned_outage_hours);
    let [disk_gib, log_gib] =
        [disk.required_disk_bytes, disk.log_limit_bytes].map(|bytes| bytes.div_ceil(1 << 30));
    let log_cache_mib = disk.log_cache_bytes >> 20;
    writeln!(
        stdout(),
        "Cells: {cell_count}, each with {databases_per_cell} databases. A log node needs two cores, any other node one.\n\n{table}\n\
         Each log node needs {disk_gib} GiB of disk, of which {log_gib} GiB hold the log of {outage_hours} hours without a zone.\n\
         It needs {log_cache_mib} MiB of memory for its cache, which holds the indexes of its pages.\n\
         The busiest database may get {MAX_DATABASE_RATE:.0} requests per second, and is planned for {busiest_rate:.0}.\n\
         If clients use routers, give each cell its own: {routers_per_zone} per zone, {router_count} in total.\n\
         Put no two cells, or their routers, on one machine.\n\n\
         [cells.settings]\ncompute_cache_mib = {}\ndisk_iops = {}\npage_disk_mib = {}\n\
         planned_outage_hours = {outage_hours:?}\n\
         planned_tables = {table_count:?}\n\
         planned_busiest_requests_per_second = {busiest_rate:.0}\n\
         planned_requests_per_second = {requests_per_second:?}\n\
         planned_connections = {connection_count:?}\nplanned_size_mib = {size_mib:?}",
        settings.compute_cache_mib,
        settings.disk_iops,
        settings.page_disk_mib
    )?;
    Ok(())
}
