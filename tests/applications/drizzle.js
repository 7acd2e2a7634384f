// Runs generate, migrate, push and pull of drizzle-kit, and prints the pulled schema and results.
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { eq, sql, sum } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import { accounts, payments } from "./drizzle_schema.js";

const url = process.argv[2];
// drizzle-kit needs a relative path, from which it can find its packages.
process.chdir(import.meta.dirname);
const outputDirectory = mkdtempSync("node_modules/.output-");
const configPath = `${outputDirectory}/drizzle.config.json`;
const config = { dialect: "postgresql", schema: "drizzle_schema.js", dbCredentials: { url } };
writeFileSync(configPath, JSON.stringify({ ...config, out: outputDirectory }));
for (const step of ["generate 1", "migrate 1", "generate 2", "migrate 2", "push 3", "pull 3"]) {
  const [command, version] = step.split(" ");
  const env = { ...process.env, SCHEMA_VERSION: version };
  execFileSync("node_modules/.bin/drizzle-kit", [command, "--config", configPath], { env, encoding: "utf8" });
}
// The order of tables and imports follows the unspecified order of catalog rows.
const lines = readFileSync(`${outputDirectory}/schema.ts`, "utf8").split("\n");
console.log(lines.slice(1).sort().join("\n"));
rmSync(outputDirectory, { recursive: true });

const database = drizzle(url);
const [{ id }] = await database.insert(accounts).values({ email: "a", balance: "9" }).returning();
for (const amount of [3, 4, 5]) {
  const pay = async (transaction) => {
    await transaction.insert(payments).values({ account: id, amount });
    await transaction.update(accounts).set({ balance: sql`${accounts.balance} - ${amount}` });
  };
  await database.transaction(pay).catch((error) => console.log(error.cause.code));
}
const totals = await database
  .select({ balance: accounts.balance, total: sum(payments.amount) })
  .from(accounts)
  .innerJoin(payments, eq(payments.account, accounts.id))
  .groupBy(accounts.id);
const migrations = await database.execute("SELECT id FROM drizzle.__drizzle_migrations ORDER BY 1");
console.log(totals, migrations.rows);
await database.$client.end();
