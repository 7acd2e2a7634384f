// Synchronizes, alters and uses a database with Sequelize, and prints the results.
import { DataTypes, Op, Sequelize } from "sequelize";

const sequelize = new Sequelize(process.argv[2], { logging: false, define: { timestamps: false } });
const print = (value) => console.log(JSON.stringify(value, null, 1));
const sortEntries = (object) => Object.entries(object).sort();

const accountColumns = {
  email: { type: DataTypes.STRING, unique: "one_email", allowNull: false, comment: "The login" },
  balance: { type: DataTypes.DECIMAL(12, 2), defaultValue: 0 },
  address: DataTypes.INET,
};
const Account = sequelize.define("account", accountColumns, { schema: "public" });
const Payment = sequelize.define(
  "payment",
  { amount: DataTypes.INTEGER, state: DataTypes.ENUM("open", "paid"), details: DataTypes.JSONB },
  { schema: "billing", indexes: [{ fields: ["state", "amount"] }] },
);
Account.hasMany(Payment);

await sequelize.createSchema("billing");
await sequelize.sync();
await Account.sync({ alter: true });
const schema = sequelize.getQueryInterface();
await schema.addColumn("accounts", "tags", DataTypes.ARRAY(DataTypes.TEXT));
print(sortEntries(await schema.describeTable("accounts")));
print(sortEntries(await Payment.describe()));
print((await schema.showIndex(Payment.getTableName())).map((index) => index.definition));
print(await sequelize.showAllSchemas());

for (const amount of [1, 2, 3]) {
  const defaults = { balance: 10, address: "2001:db8::1/64" };
  const [account, isNew] = await Account.findOrCreate({ where: { email: "a@b.test" }, defaults });
  print(isNew);
  await sequelize.transaction(async (transaction) => {
    await account.reload({ transaction, lock: true });
    await account.decrement("balance", { by: amount, transaction });
    await account.createPayment({ amount, state: "paid", details: { amount } }, { transaction });
  });
}
await Account.upsert({ email: "c@d.test", balance: 5 });
await Account.create({ email: "c@d.test" }).catch((error) => print([error.name, error.fields]));
print(await Account.findAll({ include: Payment, order: ["email", [Payment, "id"]], limit: 5 }));
print(await Payment.sum("amount", { where: { "details.amount": { [Op.gt]: 1 } } }));
await sequelize.dropSchema("billing");
await sequelize.close();
