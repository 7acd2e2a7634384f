# Migrates and uses a database with ActiveRecord, and prints the results and the dumped schema.
require "active_record"

ActiveRecord::Base.establish_connection(ARGV.fetch(0))
ActiveRecord::Migration.verbose = false

class CreateLedger < ActiveRecord::Migration[6.1]
  def change
    enable_extension "pgcrypto"
    create_table :accounts, comment: "Customers" do |table|
      table.string :email, null: false, index: { unique: true }
      table.decimal :balance, precision: 12, scale: 2, default: 0, null: false
      table.string :tags, array: true, default: []
      table.interval :payment_terms
      table.inet :last_address
      table.integer :lock_version, default: 0
      table.timestamps
      table.check_constraint "balance >= 0", name: "covered"
    end
    create_table :payments, id: :uuid do |table|
      table.references :account, foreign_key: { on_delete: :cascade }, null: false
      table.integer :cents
      table.jsonb :details, default: {}
    end
  end
end

class WidenAmounts < ActiveRecord::Migration[6.1]
  def change
    rename_column :payments, :cents, :amount
    up_only { change_column :payments, :amount, :bigint }
    up_only { add_index :accounts, "lower(email)", name: "by_email", where: "balance > 0" }
  end
end

class Account < ActiveRecord::Base
  attribute :payment_terms, :interval
  has_many :payments
end

class Payment < ActiveRecord::Base
  belongs_to :account
end

def run_migrations(direction)
  migrations = [CreateLedger.new("CreateLedger", 1), WidenAmounts.new("WidenAmounts", 2)]
  ActiveRecord::Migrator.new(direction, migrations, ActiveRecord::SchemaMigration).migrate
end

def print_error(&block)
  Account.transaction(requires_new: true, &block)
rescue ActiveRecord::ActiveRecordError => error
  p error.class
end

run_migrations(:up)
account = Account.create!(email: "a@example.test", balance: 100, tags: %w[new vip],
                          payment_terms: 1.month + 90.minutes, last_address: "192.0.2.1")
stale_account = Account.find(account.id)
(1..5).each do |amount|
  account.with_lock do
    account.payments.create!(amount: amount, details: { channel: amount.odd? ? "web" : "store" })
    account.update!(balance: account.balance - amount)
    print_error { Account.create!(email: account.email) }
  end
end
print_error { stale_account.update!(balance: 0) }
print_error { Account.update_all(balance: -1) }
now = Time.now
Account.upsert_all([{ email: account.email, balance: 7, created_at: now, updated_at: now }],
                   unique_by: :email)
p Account.pluck(:email, :balance, :tags, :payment_terms, :last_address, :lock_version)
p Payment.where("details @> ?", { channel: "web" }.to_json).joins(:account).group(:email).sum(:amount)
p Account.eager_load(:payments).limit(1).flat_map { |row| row.payments.map(&:amount).sort }
ActiveRecord::Base.connection.reset_pk_sequence!("accounts")
p Account.create_or_find_by!(email: "b@example.test").id
ActiveRecord::SchemaDumper.dump
run_migrations(:down)
p ActiveRecord::Base.connection.tables.sort
