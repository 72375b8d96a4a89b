"""Completes the WAL segment that a standby was receiving again when it crashed.

The first segment of a timeline begins with a copy of its parent's. A standby streams that copy into
a new file, which PostgreSQL prefers to the complete one. Without a primary, the replay would end
where the copy does, before WAL that the standby has confirmed.
"""

import re

from retrycheck.service.replicated.directory import NodeDirectory

_LAST_SWITCH = re.compile(rb"^(\d+)\t([0-9A-F]+)/([0-9A-F]+)\t.*\s*\Z", re.MULTILINE)
_TIMELINE = re.compile(r"(?:checkpoint's TimeLineID|loc's timeline): +(\d+)")
_SEGMENT_BYTES = re.compile(r"Bytes per WAL segment: +([1-9]\d*)")


def complete_first_segments(directory: NodeDirectory, control_data: str) -> None:
    """`control_data` is the output of `pg_controldata`. No byte after a switch point changes."""
    if (size_match := _SEGMENT_BYTES.search(control_data)) is None:
        return
    replayed_timeline = max(map(int, _TIMELINE.findall(control_data)))
    for path in sorted(directory.data_path.glob("pg_wal/*.history")):
        if path.stem <= f"{replayed_timeline:08X}":
            continue
        if switch := _LAST_SWITCH.search(path.read_bytes()):
            segment_index, byte_count = divmod(int(switch[3], 16), int(size_match[1]))
            suffix = f"{int(switch[2], 16):08X}{segment_index:08X}"
            source = path.with_name(f"{int(switch[1]):08X}{suffix}")
            target = path.with_name(path.stem + suffix)
            if byte_count and source.exists() and target.exists():
                options = (f"bs={byte_count}", "count=1", "iflag=fullblock", "conv=notrunc,fsync")
                directory.programs.run_program("dd", f"if={source}", f"of={target}", *options)
