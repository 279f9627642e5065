"""Changes a record in a server's memory and keeps its checksum valid, as a bug would, so that the replica diverges."""
import ctypes
import itertools
import os
import struct

from .checks import require_timing
from .processes import flip_bit_in_memory, replace_memory

MAX_MARGIN_SIZE = 256  # Of a record's other bytes, before and after the value.
CHECKSUM = struct.Struct(">I")
SLOT_SHIFT = 48
SLOT_MULTIPLIER, MULTIPLIER = 0x9E3779B97F4B, 0xBF58466D1CE5


def load_hash_function():
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.argtypes, function.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint32
    return lambda content: function(content, len(content))


def fold_counter(value):
    value %= 1 << SLOT_SHIFT
    return value ^ value >> SLOT_SHIFT // 2


def decode_inode_number(inode_number):
    """Returns the inode's id, as src/protocol/inode_number.cc does."""
    slot = inode_number >> SLOT_SHIFT
    value = fold_counter(fold_counter(inode_number) * fold_counter(MULTIPLIER))
    value = fold_counter(value * pow(MULTIPLIER, -1, 1 << SLOT_SHIFT))
    return slot << SLOT_SHIFT | (value ^ slot * SLOT_MULTIPLIER) % (1 << SLOT_SHIFT)


def list_record_keys(inode_number):
    """Returns the keys of a new file's inode and of its first blob, which has the next id."""
    inode_id = decode_inode_number(inode_number)
    slot, counter = divmod(inode_id, 1 << SLOT_SHIFT)
    return [struct.pack(">cQ", b"i", inode_id), struct.pack(">cHQ", b"B", slot, counter + 1)]


def flip_bit_in_record(process_id, inode_number, value):
    """As flip_bit_in_memory, for a `value` in the inode or the inline blob of the file `inode_number`."""
    hash_bytes = load_hash_function()
    key_hashes = {hash_bytes(key) for key in list_record_keys(inode_number)}
    checksum_addresses = []

    def update_checksum(descriptor, address):
        window_address = address - MAX_MARGIN_SIZE
        window = os.pread(descriptor, len(value) + 2 * MAX_MARGIN_SIZE, window_address)
        changed_window = window[:MAX_MARGIN_SIZE] + bytes([value[0] ^ 1]) + window[MAX_MARGIN_SIZE + 1:]
        ends = range(MAX_MARGIN_SIZE + len(value), len(window) - CHECKSUM.size)
        for begin, end in itertools.product(range(MAX_MARGIN_SIZE), ends):
            key_hash = (CHECKSUM.unpack_from(window, end)[0] - hash_bytes(window[begin:end])) % 2**32
            if key_hash in key_hashes:
                checksum = (key_hash + hash_bytes(changed_window[begin:end])) % 2**32
                old_checksum = window[end:end + CHECKSUM.size]
                if replace_memory(descriptor, window_address + end, old_checksum, CHECKSUM.pack(checksum)):
                    checksum_addresses.append(window_address + end)

    flip_bit_in_memory(process_id, value, update_checksum)
    require_timing(checksum_addresses, f"process_id={process_id} has no record with the value in memory")
