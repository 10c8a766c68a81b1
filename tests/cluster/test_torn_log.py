"""A record that a power cut has torn is no part of a log's outline, as it is none of etcd's log."""

import pytest

from graphquilt.cluster.membership.logs import outline


def encoded(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encoded(number >> 7)


def crc32c(data, crc):
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def log_of(*requests):
    """Entries of one term, as etcd writes them."""
    file, crc = b"", 0
    for index, request in enumerate(requests, start=1):
        entry = b"\x08\x00\x10\x05\x18%b\x22%b%b" % (encoded(index), encoded(len(request)), request)
        crc = crc32c(entry, crc)
        record = b"\x08\x02\x10%b\x1a%b%b" % (encoded(crc), encoded(len(entry)), entry)
        file += len(record).to_bytes(8, "little") + record + bytes(-len(record) % 8)
    return file


@pytest.fixture
def outline_of(tmp_path):
    def outline_of(file):
        for name, content in ("wal/0.wal", file + bytes(4096)), ("snap/db", b""):
            (path := tmp_path / "member" / name).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
        return outline(tmp_path)

    return outline_of


@pytest.mark.parametrize("lost", [range(512, 4096), range(1024, 1536), range(2048, 2560)])
def test_a_log_ends_before_a_record_of_which_a_sector_was_not_written(outline_of, lost):
    whole = log_of(b"", b"x" * 2050, b"later")
    torn = bytes(0 if at in lost else byte for at, byte in enumerate(whole))
    assert outline_of(torn) == outline_of(log_of(b""))
    assert outline_of(whole).last == 3


def test_a_sound_record_may_have_a_sector_of_zeros(outline_of):
    assert outline_of(log_of(b"", bytes(2000), b"later")).last == 3
