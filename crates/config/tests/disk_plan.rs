use std::path::Path;

use celldb_config::RegionConfig;

fn parse_example(settings: &str) -> RegionConfig {
    let mut text = include_str!("../../../deploy/region.toml").to_owned() + settings;
    for index in 0..text.matches("CHANGE-ME").count() {
        text = text.replacen("CHANGE-ME", &format!("{index:032}"), 1);
    }
    RegionConfig::parse(&text, Path::new("/etc/region.toml")).unwrap()
}

fn get_log_limit_gib(settings: &str) -> u64 {
    let config = parse_example(settings);
    config.build_disk_plan(&config.cells[0]).log_limit_bytes >> 30
}

#[test]
fn log_limit_follows_planned_outage_unless_it_is_set() {
    // A log node receives the records of 11,785 requests per second: 759 GiB a day, plus a third.
    assert_eq!(get_log_limit_gib("planned_outage_hours = 48") - get_log_limit_gib(""), 1012);
    assert_eq!(get_log_limit_gib("log_disk_limit_mib = 1024"), 1);
}

#[test]
fn accepts_log_limit_below_plan_with_warning() {
    let list_warnings = |settings| parse_example(settings).list_retention_warnings();
    assert_eq!(list_warnings(""), [""; 0]);
    assert_eq!(list_warnings("log_disk_limit_mib = 1024\nplanned_outage_hours = 0"), [""; 0]);
    assert_eq!(
        list_warnings("log_disk_limit_mib = 1024"),
        ["cell1 has log_disk_limit_mib = 1024, but planned_outage_hours = 24 needs 1180465"]
    );
}
