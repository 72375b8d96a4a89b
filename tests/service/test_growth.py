"""Once its caches are full, the main process of a server keeps nothing for a further run."""

import os
import signal

from tests.service.test_enforced_limits import compare_with_itself
from tests.support.cluster import wait_until
from tests.support.nodes import create_unique_files

RUN_COUNT = 150
# The caches hold about 100 blocks for a run.
MAX_BLOCKS_PER_RUN = 10
# SIGUSR2 logs the number of allocated blocks. A scrub would hold a whole segment of the log.
SMALL_CACHES = """
import gc, signal, sys

if "server" in sys.orig_argv:
    from retrycheck.service import coordinator, report_cache, waiting
    from retrycheck.service.storage import heads, manifests
    from retrycheck.service.storage.acknowledgements import keeper, log, memory

    waiting._CACHED_RUN_COUNT = waiting._KNOWN_RUN_COUNT = memory._RUN_COUNT = 20
    manifests._REMEMBERED_FILE_COUNT = 20
    report_cache._CACHE_BYTES = coordinator._FORWARDED_BYTES = 2**16
    heads._MANIFEST_BYTES = log._RECENT_BYTES = 2**12
    keeper._MIN_SCRUB_PAUSE_SECONDS = 3600

    def log_block_count(*_):
        gc.collect()
        sys._clear_type_cache()
        with open({log_path!r}, "a") as file:
            print(sys.getallocatedblocks(), file=file)

    signal.signal(signal.SIGUSR2, log_block_count)
"""


def test_server_keeps_no_memory_beyond_its_caches(sqlite_deployment, tmp_path):
    (log_path := tmp_path / "blocks").touch()
    server = sqlite_deployment.start_server(prelude=SMALL_CACHES.format(log_path=str(log_path)))
    sqlite_deployment.start_workers(server)

    def count_blocks():
        log_path.write_text("")
        os.kill(server.process.pid, signal.SIGUSR2)
        return int(wait_until(log_path.read_text))

    client, block_counts = sqlite_deployment.create_client(server), []
    for _ in range(2):
        for _ in range(RUN_COUNT):
            compare_with_itself(client, client.submit_run(create_unique_files()).id, "notice")
        block_counts.append(min(count_blocks() for _ in range(5)))
    assert block_counts[1] - block_counts[0] < MAX_BLOCKS_PER_RUN * RUN_COUNT
