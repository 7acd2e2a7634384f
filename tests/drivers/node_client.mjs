// The node-postgres client of run.py.

import assert from "node:assert/strict";
import pg from "pg";

/** @param {pg.Client} client */
async function checkFeatures(client) {
  const values = [1, "1.50", new Date("2024-05-01T00:00:00Z"), [1, 2], { a: 1 }, Buffer.from([0])];
  const text = "SELECT $1::int4, $2::numeric, $3::timestamptz, $4::int4[], $5::jsonb, $6::bytea";
  assert.deepEqual((await client.query({ text, values, rowMode: "array" })).rows, [values]);
  await assert.rejects(client.query("SELECT $1::mood", ["unknown"]), { code: "22P02" });
}

/**
 * @param {pg.Client} client
 * @param {number} number
 */
async function makePayment(client, number) {
  const text = "INSERT INTO payments VALUES ('node-postgres', $1, $2)";
  if (number % 2 === 0) {
    await client.query(text, [number, "9.99"]);
    return;
  }
  await client.query("BEGIN");
  await client.query({ name: "insert", text, values: [number, "9.99"] });
  await client.query("COMMIT");
}

// This driver takes one host, so the URL is cut to its first gateway.
const client = new pg.Client(process.argv[2].replace(/,[^/]*/, ""));
await client.connect();
await checkFeatures(client);
let number = 1;
while ((await client.query("SELECT * FROM control")).rowCount) {
  try {
    await makePayment(client, number);
    console.log(String(number++));
  } catch (error) {
    if (!(error instanceof pg.DatabaseError) || error.code !== "40001") throw error;
    await client.query("ROLLBACK");
  }
}
await client.end();
