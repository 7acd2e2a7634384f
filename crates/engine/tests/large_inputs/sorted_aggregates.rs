//! The order in which an aggregate receives more rows than one chunk holds.

use crate::harness::run_test;

/// Values whose abbreviated keys are equal, extreme or missing.
const SAMPLES: [(&str, &str); 12] = [
    ("int8", "0,-1,1,9223372036854775807,-9223372036854775808"),
    ("float8", "0,-0,NaN,Infinity,-Infinity,1.5,-1.5,-2,1e-300"),
    ("numeric", "1.0,1.00,-1,0,1e-20,-1e-20,2e-20,-2e-20,1.00000000000000000001,99999999999.5"),
    ("numeric", "1,NaN,-Infinity,1e30,-1e30,1e60,2"),
    ("text", "\"\",a,ab,é,z,123456789012345,1234567890123457,1234567890123456,12345678901234é"),
    ("bpchar", "\"a \",a,\"a\t\",b,\"\""),
    (
        "uuid",
        "ffffffffffffffffffffffffffffffff,00000000000000000000000000000000,80000000000000000000000000000000",
    ),
    ("timestamptz", "infinity,-infinity,1999-01-01,2024-01-01"),
    ("date", "infinity,-infinity,1999-01-01,2024-01-01"),
    ("bool", "t,f"),
    ("interval", "1 day,24 hours,-1 month"),
    ("priority", "high,low"),
];

#[test]
fn aggregates_sort_like_queries() {
    run_test(|fixture| {
        fixture.run("CREATE TYPE priority AS ENUM ('low', 'high')");
        for (type_name, values) in SAMPLES {
            let rows = format!(
                "unnest('{{NULL,{values}}}'::{type_name}[]) WITH ORDINALITY u (value, n), generate_series(1, 400) g"
            );
            for direction in ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"] {
                let order = format!("ORDER BY value {direction}");
                let sql = format!(
                    "SELECT array_agg(rank {order}, -g, n) = ARRAY(SELECT row_number() OVER () FROM {rows}),
                        percentile_disc(0) WITHIN GROUP ({order})
                            = (SELECT value FROM {rows} WHERE value IS NOT NULL {order} LIMIT 1),
                        cardinality(array_agg(DISTINCT value)) = count(DISTINCT value) + 1
                     FROM (SELECT *, row_number() OVER ({order}, -g, n) AS rank FROM {rows}) s"
                );
                assert_eq!(fixture.run(&sql), "t|t|t", "{sql}");
            }
        }
    });
}

#[test]
fn within_group_evaluates_its_value_once() {
    run_test(|fixture| {
        fixture.run("CREATE SEQUENCE counter");
        let sql = "SELECT percentile_disc(1) WITHIN GROUP (ORDER BY nextval('counter'))
            FROM generate_series(1, 3000)";
        assert_eq!(fixture.run(sql), "3000");
    });
}
