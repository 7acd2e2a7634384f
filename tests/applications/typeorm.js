// Synchronizes two versions of a schema with TypeORM, and prints its differences and some results.
import { DataSource, EntitySchema, MoreThan } from "typeorm";

const print = (value) => console.log(JSON.stringify(value, null, 1));

async function synchronizeSchema(addedColumns) {
  const account = new EntitySchema({
    name: "account",
    columns: {
      id: { type: "int", primary: true, generated: true },
      email: { type: "varchar", length: 80, unique: true },
      balance: { type: "numeric", precision: 12, scale: 2, default: 0 },
      ...addedColumns,
    },
    checks: [{ expression: "balance >= 0" }],
  });
  const payment = new EntitySchema({
    name: "payment",
    schema: "billing",
    columns: {
      id: { type: "uuid", primary: true, generated: "uuid" },
      amount: { type: "int", comment: "In cents" },
      state: { type: "enum", enum: ["open", "paid", ...Object.keys(addedColumns)], default: "open" },
      created: { type: "timestamptz", createDate: true },
    },
    relations: { account: { type: "many-to-one", target: "account", onDelete: "CASCADE" } },
    indices: [{ columns: ["state", "amount"] }],
  });
  const options = { type: "postgres", url: process.argv[2], entities: [account, payment] };
  const source = await new DataSource(options).initialize();
  await source.query("CREATE SCHEMA IF NOT EXISTS billing");
  const printDifferences = async () =>
    print((await source.driver.createSchemaBuilder().log()).upQueries.map(({ query }) => query));
  await printDifferences();
  await source.synchronize();
  await printDifferences();
  return source;
}

let source = await synchronizeSchema({});
const account = await source.manager.save("account", { email: "a@b.test", balance: 10 });
for (const amount of [3, 4, 5]) {
  const pay = async (manager) => {
    await manager.findOne("account", { where: { id: 1 }, lock: { mode: "pessimistic_write" } });
    await manager.save("payment", { amount, account });
    await manager.decrement("account", { id: 1 }, "balance", amount);
  };
  await source.transaction(pay).catch((error) => print(error.code));
}
await source.destroy();

source = await synchronizeSchema({ refunded: { type: "jsonb", nullable: true } });
await source.manager.upsert("account", { email: "a@b.test", refunded: [1] }, ["email"]);
const query = { where: { amount: MoreThan(0) }, relations: { account: true }, take: 5 };
const payments = await source.manager.find("payment", { ...query, order: { amount: "DESC" } });
print(payments.map((payment) => [payment.amount, payment.state, payment.account]));
await source.dropDatabase();
await source.destroy();
