"""Run the service through its duplicates and faults, and print its traces as OTLP JSON.

Usage: record_traces.py DATABASE_URL REDIS_URL. Both databases must be empty.
"""

import json
import sys
import threading
import urllib.request
from pathlib import Path
from wsgiref.simple_server import WSGIRequestHandler, make_server

import psycopg
import redis
import retrycheck_otel as otel
from billing import Billing
from opentelemetry import trace
from opentelemetry.exporter.otlp.json.file import FileSpanExporter
from opentelemetry.instrumentation.requests import RequestsInstrumentor
from opentelemetry.instrumentation.wsgi import OpenTelemetryMiddleware
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor

# The provider's responses to the calls for an order, before it answers 200.
PROVIDER_FAULTS = {"declined": ["402 Payment Required"], "retried": ["503 Service Unavailable"]}


class QuietHandler(WSGIRequestHandler):
    def log_message(self, *arguments):
        pass


def handle_charge(environment, start_response):
    charge = json.loads(environment["wsgi.input"].read(int(environment["CONTENT_LENGTH"])))
    faults = PROVIDER_FAULTS.get(charge["order_id"])
    start_response(faults.pop() if faults else "200 OK", [])
    return [b""]


def start_server(application):
    server = make_server("127.0.0.1", 0, application, handler_class=QuietHandler)
    threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
    return server, f"http://127.0.0.1:{server.server_port}"


def create_schema(database_url):
    with psycopg.connect(database_url) as database:
        for path in sorted((Path(__file__).parent / "migrations").iterdir()):
            database.execute(path.read_text())
        database.execute("INSERT INTO accounts VALUES ('ada', 0)")


def send_messages(service, broker):
    # The second `paid` is a producer's duplicate, and `retried` is redelivered after its fault.
    for order_id in ("paid", "paid", "declined", "retried"):
        order = {"order_id": order_id, "customer_id": "ada", "amount": 50}
        broker.xadd("orders", {"payload": json.dumps(order)})
    service.consume_messages()
    for _ in range(2):
        broker.xadd("cancellations", {"payload": json.dumps({"order_id": "paid"})})
    service.consume_messages()
    service.relay_outbox()


def send_requests(service_url):
    for request_id, points in (("first", 30), ("first", 30), ("too-large", 1000)):
        body = json.dumps({"request_id": request_id, "customer_id": "ada", "points": points})
        try:
            urllib.request.urlopen(f"{service_url}/redemptions", body.encode()).close()
        except urllib.error.HTTPError as error:
            if error.code != 422:
                raise


def main(database_url, redis_url):
    provider = TracerProvider(resource=Resource({"service.name": "billing"}))
    provider.add_span_processor(BatchSpanProcessor(FileSpanExporter()))
    trace.set_tracer_provider(provider)
    RequestsInstrumentor().instrument(request_hook=otel.set_request_key)
    create_schema(database_url)
    broker = redis.Redis.from_url(redis_url, decode_responses=True)
    service = Billing(database_url, broker, start_server(handle_charge)[1])
    server, service_url = start_server(OpenTelemetryMiddleware(service.handle_request))
    send_messages(service, broker)
    send_requests(service_url)
    server.shutdown()
    provider.shutdown()


if __name__ == "__main__":
    main(*sys.argv[1:])
