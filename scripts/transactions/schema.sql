CREATE TABLE branches (id int PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE tellers (id int PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE customers (
    id int PRIMARY KEY,
    branch_id int NOT NULL REFERENCES branches,
    name text NOT NULL,
    balance bigint NOT NULL
);
CREATE TABLE history (teller_id int, branch_id int, customer_id int, amount int, time timestamptz);
CREATE TABLE products (id int PRIMARY KEY, name text NOT NULL, price int NOT NULL);
CREATE TABLE stock (
    branch_id int REFERENCES branches,
    product_id int REFERENCES products,
    quantity int NOT NULL CHECK (quantity >= 0),
    PRIMARY KEY (branch_id, product_id)
);
CREATE TABLE orders (
    id bigserial PRIMARY KEY,
    customer_id int NOT NULL REFERENCES customers,
    total bigint NOT NULL DEFAULT 0,
    created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON orders (customer_id, id);
CREATE TABLE order_lines (
    order_id bigint REFERENCES orders,
    product_id int REFERENCES products,
    quantity int NOT NULL,
    price int NOT NULL,
    PRIMARY KEY (order_id, product_id)
);
CREATE TABLE payments (
    id bigserial PRIMARY KEY,
    customer_id int NOT NULL REFERENCES customers,
    amount int NOT NULL
);

INSERT INTO branches SELECT id, 0 FROM generate_series(1, 4) AS id;
INSERT INTO tellers SELECT id, 0 FROM generate_series(1, 40) AS id;
INSERT INTO customers SELECT id, 1 + id % 4, 'customer ' || id, 0 FROM generate_series(1, 100000) AS id;
INSERT INTO products SELECT id, 'product ' || id, 1 + id % 97 FROM generate_series(1, 10000) AS id;
INSERT INTO stock SELECT branches.id, products.id, 1000000 FROM branches, products;
