"""A file on two sets, for the tests of a holder that cannot use one of them."""
from harness import MIB, make_directory_on_set, require, write_file


def create_split_file(cluster, client, mount_path):
    """Returns the path of a new file whose inode is on set 1, and whose second chunk is on set 2."""
    directory = make_directory_on_set(cluster, client, "held", 1)

    def is_split(path):
        write_file(mount_path + path, bytes(2 * MIB))
        location = cluster.locate_path(path)
        return (location["inode"]["set_id"], location["later_chunks"][0]["set_id"]) == (1, 2)

    paths = (f"{directory}/{index}" for index in range(100))
    return require(next(filter(is_split, paths), None), "no file has its inode on set 1 and its second chunk on set 2")
