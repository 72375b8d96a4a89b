ALTER TYPE state ADD VALUE 'refunded' AFTER 'paid';
ALTER TABLE orders DROP CONSTRAINT orders_customer_id_key_key, DROP CONSTRAINT key_is_set,
    ALTER COLUMN key SET NOT NULL, ADD COLUMN IF NOT EXISTS channel text;
ALTER TABLE orders RENAME key TO request_key;
CREATE UNIQUE INDEX by_request ON orders (request_key) INCLUDE (total);
ALTER INDEX by_request RENAME TO by_request_key;
ALTER TABLE orders ADD CONSTRAINT one_order UNIQUE USING INDEX by_request_key;
ALTER TABLE orders ADD UNIQUE NULLS NOT DISTINCT (channel, customer_id) DEFERRABLE INITIALLY DEFERRED;
ALTER TABLE ledger.entries_with_a_name_that_makes_constraint_names_too_long
    DROP CONSTRAINT entries_with_a_name_that_makes_a_reference_with_a_long_name_key;
ALTER TABLE ledger.entries_with_a_name_that_makes_constraint_names_too_long RENAME TO entries;
ALTER TABLE customers ALTER "displayName" TYPE varchar(80), DROP COLUMN tags;
CREATE UNLOGGED TABLE archive (LIKE customers INCLUDING ALL, reason text NOT NULL);
ALTER TABLE archive SET SCHEMA ledger;
ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_orders ON orders USING (true);
