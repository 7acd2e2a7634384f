"""COMMIT fails if a temporary partitioned table and its partition both have ON COMMIT DROP.

The control omits the clause from the partition.
"""

from harness import Case, run_cases


def list_statements(partition_clause):
    return [
        "BEGIN",
        "CREATE TEMPORARY TABLE batch (currency text, amount int) PARTITION BY LIST (currency) ON COMMIT DROP",
        f"CREATE TEMPORARY TABLE batch_eur PARTITION OF batch FOR VALUES IN ('EUR') {partition_clause}",
        "INSERT INTO batch VALUES ('EUR', 40)",
        "INSERT INTO postings SELECT * FROM batch",
        "COMMIT",
        "SELECT * FROM postings",
    ]


run_cases(
    [
        Case(
            "batch_commits",
            trigger=list_statements("ON COMMIT DROP"),
            control=list_statements(""),
            setup="CREATE TABLE postings (currency text, amount int)",
            accepted_states=(),
        )
    ]
)
