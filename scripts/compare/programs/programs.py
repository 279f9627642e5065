"""The Python programs of run.sh, and their inputs. Usage: programs.py FUNCTION [INTEGER_ARGUMENT]

Each function imports its own third-party packages, so that no program's time includes the imports of another.
"""

import io
import mmap
import os
import random
import sys
import zlib
from typing import Any

REFERENCE_PATH = "reference/genome.dat"
REFERENCE_SIZE = 128 << 20
ARRAY_SHAPE = (2048, 2048)
CHUNK_SHAPE = (64, 128)


def create_inputs() -> None:
    import h5py
    import numpy
    import zarr

    with open(REFERENCE_PATH, "wb") as file:
        file.write(random.Random(0).randbytes(REFERENCE_SIZE))
    values = numpy.random.default_rng(0).integers(1 << 20, size=ARRAY_SHAPE)
    with h5py.File("hdf5/input.h5", "w") as file:
        file.create_dataset("values", data=values, chunks=CHUNK_SHAPE)
    zarr.save_array("zarr/input.zarr", values, chunks=CHUNK_SHAPE)


def print_alignments() -> None:
    """Prints sorted reads of 100 bases in the SAM format."""
    generator = random.Random(0)
    print("@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:10000100")
    for index in range(200_000):
        bases = "".join(generator.choices("ACGT", k=100))
        qualities = "".join(generator.choices("5:?DFHIJ", k=100))
        print(f"read{index}\t0\tchr1\t{index * 50 + 1}\t60\t100M\t*\t0\t0\t{bases}\t{qualities}")


def print_line(*values: object) -> None:
    """Prints with one write, so that the lines of concurrent processes do not mix."""
    sys.stdout.write(" ".join(map(str, values)) + "\n")


def import_packages(seed: int) -> None:
    import numpy
    import pandas
    import scipy.stats

    for package in (numpy, pandas, scipy):
        assert package.__file__.startswith(os.getcwd()), f"imported {package.__file__}, expected it under {os.getcwd()}"
    print_line(seed, pandas.Series(scipy.stats.rankdata(numpy.arange(seed))).sum())


def read_reference(seed: int) -> None:
    checksum = seed
    with open(REFERENCE_PATH, "rb", buffering=0) as file:
        while block := file.read(8192):
            checksum = zlib.adler32(block, checksum)
    print_line(seed, checksum)


def checksum_records(file: io.BufferedReader | mmap.mmap, seed: int, record_count: int) -> int:
    """Returns the checksum of `record_count` records of 100 bytes at random offsets of `file`."""
    generator = random.Random(seed)
    checksum = 0
    for _ in range(record_count):
        file.seek(generator.randrange(REFERENCE_SIZE))
        checksum = zlib.crc32(file.read(100), checksum)
    return checksum


def read_records(seed: int) -> None:
    with open(REFERENCE_PATH, "rb") as file:
        print_line(checksum_records(file, seed, 5000))


def search_mapping(seed: int) -> None:
    for run_index in range(10):
        with open(REFERENCE_PATH, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            print_line(seed, run_index, checksum_records(mapping, 100 * seed + run_index, 1000))


def transform_rows(source: Any, destination: Any) -> None:
    for row_index in range(0, ARRAY_SHAPE[0], CHUNK_SHAPE[0]):
        rows = slice(row_index, row_index + CHUNK_SHAPE[0])
        destination[rows] = source[rows] * 3 + 1


def transform_hdf5() -> None:
    import h5py

    with h5py.File("hdf5/input.h5") as source, h5py.File("hdf5/output.h5", "w") as output:
        transform_rows(source["values"], output.create_dataset("values", ARRAY_SHAPE, "i8", chunks=CHUNK_SHAPE))


def describe_hdf5_output() -> None:
    import h5py

    with h5py.File("hdf5/output.h5") as output:
        print_line(zlib.crc32(output["values"][:]))


def transform_zarr() -> None:
    import zarr

    output = zarr.open_array("zarr/output.zarr", "w", shape=ARRAY_SHAPE, chunks=CHUNK_SHAPE, dtype="i8")
    transform_rows(zarr.open_array("zarr/input.zarr", "r"), output)


def describe_zarr_output() -> None:
    import zarr

    print_line(zlib.crc32(zarr.open_array("zarr/output.zarr", "r")[:]))


if __name__ == "__main__":
    globals()[sys.argv[1]](*map(int, sys.argv[2:]))
