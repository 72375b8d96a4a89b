# The delimiter of a trigger's body is changed below.
CREATE TABLE customers (
    id int unsigned NOT NULL AUTO_INCREMENT PRIMARY KEY,
    email varchar(200) CHARACTER SET utf8mb4 NOT NULL UNIQUE COMMENT 'it\'s; not null',
    name varchar(80),
    is_active boolean NOT NULL DEFAULT TRUE,
    changed_at timestamp(6) NULL ON UPDATE CURRENT_TIMESTAMP(6),
    UNIQUE KEY by_name (name(20)),
    FULLTEXT KEY (name)
) ENGINE = InnoDB DEFAULT CHARSET = utf8mb4;
CREATE TABLE `orders` (
    `key` char(36) NOT NULL,
    customer_id int unsigned,
    total decimal(12, 2) CHECK (total >= 0),
    state enum('new', 'paid') NOT NULL DEFAULT 'new',
    legacy int,
    PRIMARY KEY (`key`),
    UNIQUE (customer_id, legacy),
    CONSTRAINT owner FOREIGN KEY (customer_id) REFERENCES customers (id) ON DELETE SET NULL
);
CREATE TABLE log (line text) ENGINE=MyISAM;
CREATE VIEW open_orders AS SELECT total FROM orders WHERE state = "new";
DELIMITER $$
CREATE TRIGGER touch BEFORE UPDATE ON customers FOR EACH ROW
BEGIN
    SET NEW.name = TRIM(NEW.name);
END$$
CREATE PROCEDURE clear_log() BEGIN DROP TABLE log; END$$
DELIMITER ;
INSERT INTO customers (email) VALUES ('o\'brien@example.com'), ("semi;colon\\");
