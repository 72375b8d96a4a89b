"""Fuzzes batches, segments and checkpoints. A damaged batch or segment never changes a state."""

import msgspec
import numpy as np
import pytest
import zstandard

from retrycheck.cluster.partitioned import batches
from retrycheck.cluster.partitioned.checkpoints import (
    Checkpoint,
    PartitionCheckpoint,
    decode_checkpoint,
    encode_checkpoint,
)
from retrycheck.cluster.partitioned.disk import SearchDirectory
from retrycheck.cluster.partitioned.messages import PackedBatch
from retrycheck.cluster.partitioned.segments import (
    SegmentDirectory,
    SegmentError,
    SegmentHeader,
    encode_segment,
)
from tests.support.fuzzing import create_generator, mutate_frame

GROUP_COUNT = 4
WORD_COUNT = 2


class FirstWordSpace:
    def compute_owner_hashes(self, states, hashes):
        hashes[:] = states[:, 0] << np.uint64(56) | states[:, 0]


def create_states(rng, state_count):
    words = [rng.randrange(256) for _ in range(state_count * WORD_COUNT)]
    return np.array(words, np.uint64).reshape(state_count, WORD_COUNT)


def create_batch(rng, state_count):
    states = create_states(rng, state_count)
    return batches.sort_states(FirstWordSpace(), states, np.arange(GROUP_COUNT))


def flip_bit(data, rng):
    changed = bytearray(data)
    changed[rng.randrange(len(changed))] ^= 1 << rng.randrange(8)
    return bytes(changed)


def damage_bytes(data, rng):
    return rng.choice([flip_bit, mutate_frame])(data, rng)


@pytest.mark.parametrize("state_count", [0, 1, 20, 600])
@pytest.mark.parametrize("other_state_count", [0, 5])
def test_a_damaged_batch_is_refused_or_has_the_same_states(state_count, other_state_count):
    rng = create_generator(f"batch/{state_count}")
    batch, other = create_batch(rng, state_count), create_batch(rng, other_state_count)
    expected = batches.merge_batches([batch, other])
    frame = msgspec.msgpack.encode(batches.pack_batch(batch, is_remote=True))
    refusal_count = 0
    for _ in range(3000):
        try:
            packed = msgspec.msgpack.decode(damage_bytes(frame, rng), type=PackedBatch)
            received = batches.unpack_batch(packed, GROUP_COUNT, WORD_COUNT)
            merged = batches.merge_batches([received, other])
            batches.verify_batch(merged)
        except (ValueError, IndexError, RecursionError, zstandard.ZstdError):
            refusal_count += 1
        else:
            assert merged.counts.tolist() == expected.counts.tolist()
            assert merged.states.tolist() == expected.states.tolist()
    assert refusal_count > 0


def test_a_damaged_segment_counts_as_absent(tmp_path):
    rng = create_generator("segment")
    for round_number in range(15):
        directory = SegmentDirectory(SearchDirectory(tmp_path))
        chain = [b""]
        for _ in range(3):
            header = SegmentHeader(chain[-1], 0, 1, round_number)
            chain.append(directory.write_segment(encode_segment(header, [], create_states(rng, 9))))
        assert chain[-1] in directory.list_heads(round_number)
        digest = rng.choice(chain[1:])
        path = tmp_path / digest.hex()
        path.write_bytes(damage_bytes(flip_bit(path.read_bytes(), rng), rng))
        with pytest.raises(SegmentError, match="missing or corrupt"):
            directory.read_segment(digest)
        for reader in (directory, SegmentDirectory(SearchDirectory(tmp_path))):
            assert chain[-1] not in reader.list_heads(round_number)


def test_a_damaged_checkpoint_decodes_or_raises_a_value_error():
    rng = create_generator("checkpoint")
    checkpoint = Checkpoint(epoch=1, partitions=(PartitionCheckpoint(bytes(32), 7),) * 4)
    data = encode_checkpoint(checkpoint)
    assert decode_checkpoint(data) == checkpoint
    refusal_count = 0
    for _ in range(5000):
        try:
            decode_checkpoint(damage_bytes(data, rng))
        except ValueError:
            refusal_count += 1
    assert 0 < refusal_count < 5000
