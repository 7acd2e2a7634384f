-- Checks that read a table whose rows come later in a dump.
CREATE TABLE regions (code text PRIMARY KEY);
INSERT INTO regions VALUES ('north'), ('south');
CREATE FUNCTION is_region(text) RETURNS boolean LANGUAGE sql STABLE
    AS 'SELECT EXISTS (SELECT FROM regions WHERE code = $1)';
CREATE FUNCTION require_region(text) RETURNS boolean LANGUAGE plpgsql
    AS $$ BEGIN IF NOT is_region($1) THEN RAISE 'no such region'; END IF; RETURN true; END $$;
CREATE DOMAIN region AS text CHECK (is_region(VALUE));
CREATE TABLE branches (home region, market text CHECK (require_region(market)));
INSERT INTO branches VALUES ('north', 'north');

-- These rows passed their checks when they were written, and no longer would.
CREATE DOMAIN closed_region AS text CHECK (is_region(VALUE));
CREATE TABLE closed_branches (
    home closed_region,
    market text CHECK (is_region(market)) CHECK (require_region(market))
);
INSERT INTO closed_branches VALUES ('south', 'south');
DELETE FROM regions WHERE code = 'south';
