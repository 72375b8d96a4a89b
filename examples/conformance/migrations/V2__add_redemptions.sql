CREATE TABLE redemptions (
    request_id  text NOT NULL,
    points      integer
);
ALTER TABLE redemptions ADD PRIMARY KEY (request_id), ALTER COLUMN points SET NOT NULL;
