CREATE TYPE state AS ENUM ('open', 'paid');
CREATE TABLE accounts (id bigserial PRIMARY KEY, name text NOT NULL UNIQUE, note text);
CREATE TABLE payments (account_id bigint NOT NULL REFERENCES accounts, cents int NOT NULL, state state NOT NULL);
