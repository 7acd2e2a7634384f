CREATE TABLE IF NOT EXISTS accounts (
    name text PRIMARY KEY,
    balance numeric(18, 2) NOT NULL CONSTRAINT sufficient_funds CHECK (balance >= 0)
);

CREATE TABLE IF NOT EXISTS transfers (
    idempotency_key uuid PRIMARY KEY,
    payer text NOT NULL REFERENCES accounts,
    payee text NOT NULL REFERENCES accounts,
    amount numeric(18, 2) NOT NULL CHECK (amount > 0),
    is_approved boolean NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now()
);
