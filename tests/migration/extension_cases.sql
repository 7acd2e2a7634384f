-- Objects whose dump depends on the membership of extensions, or on the order of their creation.
CREATE EXTENSION citext;
CREATE EXTENSION btree_gist;
CREATE DOMAIN email AS citext CHECK (VALUE ~ '^[a-z]+@');
CREATE TABLE members (
    id integer PRIMARY KEY,
    address email,
    plan citext CHECK (plan IN ('free', 'paid')),
    valid daterange,
    EXCLUDE USING gist (id WITH =, valid WITH &&)
);
CREATE INDEX ON members (plan citext_pattern_ops) WHERE plan <> 'free';
INSERT INTO members VALUES (1, 'ANA@example.com', 'PAID', '[2025-01-01,)');
CREATE MATERIALIZED VIEW plans AS SELECT id, plan, count(*) FROM members GROUP BY id;
COMMENT ON COLUMN plans.plan IS 'The current plan';
CREATE VIEW listed_plans AS TABLE plans;
CREATE MATERIALIZED VIEW archived_plans AS TABLE listed_plans;
