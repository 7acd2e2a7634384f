-- A payments schema with data, which uses the supported types and kinds of object.

CREATE TYPE payment_status AS ENUM ('pending', 'authorized', 'captured', 'refunded');

CREATE TABLE accounts (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name varchar(64) NOT NULL UNIQUE,
    email text CHECK (email LIKE '%@%'),
    currency char(3) NOT NULL DEFAULT 'EUR',
    kind varchar(10) NOT NULL DEFAULT 'merchant' CHECK (kind IN ('merchant', 'clearing')),
    balance numeric(20, 4) NOT NULL DEFAULT 0,
    allows_overdraft boolean NOT NULL DEFAULT false,
    parent_id bigint REFERENCES accounts ON DELETE SET NULL,
    tags text[] NOT NULL DEFAULT '{}',
    opened_on date NOT NULL DEFAULT CURRENT_DATE,
    CONSTRAINT sufficient_funds CHECK (allows_overdraft OR balance >= 0)
) WITH (fillfactor = 90);
CREATE UNIQUE INDEX accounts_by_email ON accounts (lower(email));
COMMENT ON TABLE accounts IS 'One row per party';
COMMENT ON COLUMN accounts.balance IS 'In the account''s currency';

CREATE TABLE payments (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    number serial UNIQUE,
    account_id bigint NOT NULL REFERENCES accounts,
    status payment_status NOT NULL DEFAULT 'pending',
    amount numeric NOT NULL CHECK (amount BETWEEN 0.01 AND 1000000),
    fee numeric GENERATED ALWAYS AS (round(amount * 0.029, 2)) STORED,
    risk_score double precision,
    attempt_count smallint NOT NULL DEFAULT 1,
    metadata jsonb NOT NULL DEFAULT '{}',
    raw_request json,
    signature bytea,
    hold_duration interval DEFAULT '7 days',
    local_time timestamp(3),
    created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX payments_by_account ON payments (account_id, created_at DESC);
CREATE INDEX open_payments ON payments (created_at) WHERE status IN ('pending', 'authorized');
CREATE INDEX payments_by_order ON payments ((metadata ->> 'order'));

CREATE SEQUENCE entry_numbers START 1000 INCREMENT 10;
CREATE TABLE "Ledger Entries" (
    payment_id uuid REFERENCES payments ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
    account_id bigint REFERENCES accounts ON UPDATE CASCADE,
    "order" integer NOT NULL DEFAULT nextval('entry_numbers'),
    amount numeric(20, 4) NOT NULL CHECK (amount <> 0),
    PRIMARY KEY (payment_id, account_id)
);

CREATE VIEW account_totals AS
SELECT a.name, count(p.id) AS payment_count, coalesce(sum(p.amount), 0) AS total
FROM accounts AS a
LEFT JOIN payments AS p ON p.account_id = a.id AND p.status <> 'refunded'
GROUP BY a.name;

INSERT INTO accounts (name, email, kind, balance, allows_overdraft, tags, opened_on) VALUES
    ('clearing', NULL, 'clearing', -49.99, true, '{}', '2024-01-01'),
    (E'Zoë\'s\tshop', 'Zoe@example.test', 'merchant', 49.99, false, '{eu,"a b",NULL}', '2024-02-29');
INSERT INTO payments (id, account_id, status, amount, risk_score, metadata, raw_request, signature,
                      local_time, created_at) VALUES
    ('11111111-1111-4111-8111-111111111111', 2, 'captured', 49.99, 0.1, '{"order": "A-1"}',
     E'{"b":1,\n "a":2}', '\x00ff', '2024-11-29 12:00:00.1234', '2024-11-29 23:59:59.999999+00'),
    ('22222222-2222-4222-8222-222222222222', 2, 'pending', 0.0100, 'NaN', '{}', NULL, NULL, NULL,
     '2024-11-30 08:00:00+01');
INSERT INTO "Ledger Entries" (payment_id, account_id, amount) VALUES
    ('11111111-1111-4111-8111-111111111111', 1, -49.99),
    ('11111111-1111-4111-8111-111111111111', 2, 49.99);
