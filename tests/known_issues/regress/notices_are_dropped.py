"""A statement that succeeds silently loses its notices after the 1,000th, and their text after 16 KiB."""

from harness import Case, run_cases


def list_statements(notice_count):
    return [
        f"""DO $$ BEGIN
            FOR row_index IN 1..{notice_count} LOOP RAISE NOTICE 'checked row %', row_index; END LOOP;
            RAISE WARNING 'the ledger is unbalanced';
        END $$"""
    ]


run_cases(
    [
        Case(
            "warning_follows_many_notices",
            trigger=list_statements(1200),
            control=list_statements(900),
            accepted_states=(),
            compares_notices=True,
        ),
        Case(
            "long_notice_is_whole",
            trigger=["DO $$ BEGIN RAISE NOTICE '% end of report', repeat('-', 20000); END $$"],
            control=["DO $$ BEGIN RAISE NOTICE '% end of report', repeat('-', 2000); END $$"],
            accepted_states=(),
            compares_notices=True,
        ),
    ]
)
