# One server on SQLite, and its workers, on one machine. See docs/deployment.md.
name: retrycheck

x-node: &node
  build: {context: .., dockerfile: deploy/Dockerfile}
  init: true
  restart: always
  stop_grace_period: 60s

services:
  server:
    <<: *node
    # A server takes over at once from a predecessor with the same host name.
    hostname: server
    command:
      - server
      - --listen=0.0.0.0:8470
      - --tls-certificate=/run/secrets/server.pem
      - --tls-key=/run/secrets/server.key
      - --worker-listen=0.0.0.0:8570
      - --secret-file=/run/secrets/cluster-secret
    environment:
      RETRYCHECK_STORE: ${RETRYCHECK_STORE:-sqlite:/var/lib/retrycheck/store.sqlite3}
      RETRYCHECK_LOG_DIR: /var/lib/retrycheck/store.sqlite3-log
    ports: ["8470:8470"]
    secrets: [cluster-secret, server.pem, server.key]
    volumes: ["store:/var/lib/retrycheck"]

  worker:
    <<: *node
    command:
      - worker
      - --server=server:8570
      - --secret-file=/run/secrets/cluster-secret
      - --data-dir=/var/lib/retrycheck/worker
    depends_on: [server]
    secrets: [cluster-secret]
    volumes: ["checkpoints:/var/lib/retrycheck"]

secrets:
  cluster-secret: {file: secrets/cluster-secret}
  server.pem: {file: secrets/server.pem}
  server.key: {file: secrets/server.key}

volumes:
  store:
  checkpoints:
