// The node-postgres client of check_timeouts.py.

import { Socket } from "node:net";
import { createInterface } from "node:readline";
import pg from "pg";

const [, prefix, addressList, suffix] = process.argv[2].match(/(.*@)([^/]*)(.*)/) ?? [];
const addresses = addressList.split(",");
let connectionCount = 0;

/** Returns a function that runs a statement, and fails after a second of silence. */
async function connectToNextHost() {
  const socket = new Socket();
  socket.on("timeout", () => socket.destroy());
  const client = new pg.Client({
    connectionString: prefix + addresses[connectionCount++ % addresses.length] + suffix,
    connectionTimeoutMillis: 2000,
    options: "-ccelldb.keepalive_ms=200",
    stream: () => socket,
  });
  // The next statement reports the error of an idle connection.
  client.on("error", () => {});
  await client.connect();
  return (/** @type {string} */ sql) => {
    socket.setTimeout(1000);
    return client.query(sql).finally(() => socket.setTimeout(0));
  };
}

let runStatement;
for await (const sql of createInterface({ input: process.stdin })) {
  do {
    try {
      runStatement ??= await connectToNextHost();
      await runStatement(sql);
    } catch {
      runStatement = undefined;
    }
  } while (!runStatement);
  console.log(String(connectionCount));
}
