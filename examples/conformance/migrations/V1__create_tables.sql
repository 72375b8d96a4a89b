CREATE TYPE payment_status AS ENUM ('paid', 'refunded');

CREATE TABLE accounts (
    customer_id text PRIMARY KEY,
    points      integer NOT NULL
);

CREATE TABLE payments (
    id          bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    order_id    text NOT NULL,
    amount      integer NOT NULL,
    status      payment_status NOT NULL,
    CONSTRAINT one_payment_per_order UNIQUE (order_id)
);

CREATE TABLE outbox (
    id          bigserial PRIMARY KEY,
    topic       text NOT NULL,
    payload     jsonb NOT NULL
);
