// The schema of drizzle.js, in the version that the variable SCHEMA_VERSION selects.
import { sql } from "drizzle-orm";
import * as pg from "drizzle-orm/pg-core";

const version = Number(process.env.SCHEMA_VERSION ?? 3);

export const state = pg.pgEnum("state", ["open", "paid"]);
export const accounts = pg.pgTable(
  "accounts",
  {
    id: pg.integer().primaryKey().generatedAlwaysAsIdentity(),
    email: pg.text().notNull().unique(),
    balance: pg.numeric({ precision: 12, scale: 2 }).default("0"),
    ...(version >= 2 && { details: pg.jsonb() }),
  },
  (table) => [pg.check("covered", sql`${table.balance} >= 0`)],
);
export const payments = pg.pgTable(
  "payments",
  {
    id: pg.serial().primaryKey(),
    account: pg.integer().references(() => accounts.id, { onDelete: "cascade" }),
    state: state().default("open"),
    ...(version >= 3 && { amount: pg.integer() }),
  },
  (table) => [pg.index().on(table.account), pg.index().on(table.state.desc())],
);
