"""A billing service on PostgreSQL and Redis Streams. model/billing.yaml describes it."""

import json
import logging

import psycopg
import requests
import retrycheck_otel as otel

GROUP = "billing"
TIMEOUT_SECONDS = 60


class Billing:
    def __init__(self, database_url, broker, provider_url):
        self._database_url = database_url
        self._broker = broker
        self._provider_url = provider_url
        self._handlers = {"orders": self.charge_order, "cancellations": self.cancel_order}
        for topic in self._handlers:
            broker.xgroup_create(topic, GROUP, id="0", mkstream=True)

    def charge_order(self, order):
        response = requests.post(
            f"{self._provider_url}/charges",
            json={"order_id": order["order_id"], "amount": order["amount"]},
            headers={"Idempotency-Key": order["order_id"]},
            timeout=TIMEOUT_SECONDS,
        )
        if response.status_code == 402:
            return
        response.raise_for_status()
        with self._connect() as database:
            insertion = database.execute(
                "INSERT INTO payments (order_id, amount, status) "
                "VALUES (%(order_id)s, %(amount)s, 'paid') ON CONFLICT DO NOTHING",
                order,
            )
            if insertion.rowcount:
                database.execute(
                    "UPDATE accounts SET points = points + %s WHERE customer_id = %s",
                    (order["amount"], order["customer_id"]),
                )
                add_to_outbox(database, "payments", order["order_id"])

    def cancel_order(self, cancellation):
        with self._connect() as database:
            database.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
            query = "SELECT id, status FROM payments WHERE order_id = %(order_id)s"
            payment_id, status = database.execute(query, cancellation).fetchone()
            if status == "paid":
                query = "UPDATE payments SET status = 'refunded' WHERE id = %s"
                database.execute(query, [payment_id])
                add_to_outbox(database, "refunds", cancellation["order_id"])

    def redeem_points(self, request):
        with self._connect() as database:
            query = "SELECT points FROM accounts WHERE customer_id = %(customer_id)s FOR UPDATE"
            (points,) = database.execute(query, request).fetchone()
            query = "SELECT 1 FROM redemptions WHERE request_id = %(request_id)s"
            if database.execute(query, request).fetchone():
                return "ok"
            if points < request["points"]:
                return "insufficient"
            database.execute(
                "INSERT INTO redemptions (request_id, points) VALUES (%(request_id)s, %(points)s)",
                request,
            )
            database.execute(
                "UPDATE accounts SET points = %s WHERE customer_id = %s",
                (points - request["points"], request["customer_id"]),
            )
            return "ok"

    def handle_request(self, environment, start_response):
        request = json.loads(environment["wsgi.input"].read(int(environment["CONTENT_LENGTH"])))
        otel.set_input(request)
        status = self.redeem_points(request)
        otel.set_status(status)
        start_response("200 OK" if status == "ok" else "422 Unprocessable Content", [])
        return [status.encode()]

    def consume_messages(self):
        """Handle each message that an earlier call left unacknowledged, and then the new ones."""
        for position in ("0", ">"):
            streams = dict.fromkeys(self._handlers, position)
            for topic, messages in self._broker.xreadgroup(GROUP, "worker", streams):
                for message_id, fields in messages:
                    try:
                        self._handle_message(topic, message_id, json.loads(fields["payload"]))
                    except (requests.RequestException, psycopg.Error) as error:
                        logging.info("message %s of %s failed: %s", message_id, topic, error)

    def relay_outbox(self):
        with otel.record_attempt("relay"), self._connect() as database:
            query = "SELECT id, topic, payload FROM outbox ORDER BY id FOR UPDATE SKIP LOCKED"
            for row_id, topic, payload in database.execute(query).fetchall():
                with otel.record_publish(topic):
                    self._broker.xadd(topic, {"payload": json.dumps(payload)})
                database.execute("DELETE FROM outbox WHERE id = %s", [row_id])

    def _handle_message(self, topic, message_id, message):
        with otel.record_delivery(topic, message_id):
            otel.set_input(message)
            self._handlers[topic](message)
            with otel.record_acknowledgement():
                self._broker.xack(topic, GROUP, message_id)

    def _connect(self):
        return otel.TracedConnection(psycopg.connect(self._database_url), "postgresql")


def add_to_outbox(database, topic, order_id):
    payload = json.dumps({"order_id": order_id})
    database.execute("INSERT INTO outbox (topic, payload) VALUES (%s, %s)", (topic, payload))
