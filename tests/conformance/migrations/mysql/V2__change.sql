ALTER TABLE orders DROP COLUMN legacy, CHANGE `key` request_key char(36),
    MODIFY state enum('new', 'paid', 'refunded') NOT NULL AFTER request_key,
    ADD COLUMN (channel varchar(8), position int NOT NULL);
ALTER TABLE orders ADD CONSTRAINT UNIQUE INDEX by_channel USING BTREE (channel, position DESC);
ALTER TABLE orders RENAME INDEX by_channel TO one_position, ALGORITHM = INPLACE;
ALTER TABLE customers DROP INDEX email, ADD UNIQUE ((lower(email)));
CREATE TABLE archive LIKE orders;
ALTER TABLE archive DROP PRIMARY KEY, ADD PRIMARY KEY (request_key, position);
RENAME TABLE archive TO old_orders;
