"""Another process can open a node's directory while the node discards its data."""

from pathlib import Path

from retrycheck.service.replicated.directory import NodeDirectory


def test_version_file_that_is_removed_before_its_read_counts_as_absent(tmp_path, monkeypatch):
    directory = NodeDirectory(tmp_path)
    version_path = tmp_path / "state/postgres/PG_VERSION"
    version_path.parent.mkdir(parents=True, exist_ok=True)
    version_path.write_text("15\n")
    read_bytes = Path.read_bytes

    def remove_and_read(path):
        version_path.unlink()
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", remove_and_read)
    assert directory._read_data_version() is None
