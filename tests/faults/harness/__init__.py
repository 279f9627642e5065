"""What the fault tests import. docs/testing.md describes the suite."""
from .bridged_cluster import BridgedCluster
from .checks import (
    IS_CONTROL,
    MIB,
    TEST_DIRECTORY,
    SetupError,
    get_call_result,
    log,
    require,
    require_timing,
    require_within,
    run_test,
    wait_until,
)
from .client import Client, Library
from .cluster import Cluster, block_connections
from .directory_lock import DirectoryLock
from .files import (
    create_disk,
    encode_acl,
    fill_disk,
    flip_bit,
    flip_bit_in_content,
    make_content,
    make_user_directory,
    read_file,
    reads_through_page_cache,
    remove_host_marks,
    write_file,
)
from .local_cluster import LocalCluster
from .network import count_sent_bytes, create_client_namespace, format_set, list_local_ports, set_drop_rules
from .processes import (
    SHOAL,
    become_user,
    compile_program,
    flip_bit_in_memory,
    list_children,
    read_status_field,
    run_command,
    run_shoal,
    signal_processes,
    start_thread,
)
from .records import flip_bit_in_record
from .set_link import intercept_link
from .volume import count_read_results, make_directory_on_set, publish_files
