"""SQLite connections in WAL mode, each in its own process. The statement `-- fork` starts an idle child."""
import subprocess
import sys

from .checks import wait_until

CONNECTION = """
import os, sqlite3, sys, time
database = sqlite3.connect(sys.argv[1], timeout=60, isolation_level=None)
database.execute("pragma journal_mode=wal")
database.execute("pragma synchronous=full")
for statement in sys.stdin:
    if statement.startswith("-- fork") and os.fork() == 0:
        time.sleep(170)
        os._exit(0)
    print([row[0] for row in database.execute(statement)], flush=True)
"""


def open_connection(directory):
    command = [sys.executable, "-c", CONNECTION, directory + "/database"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def run_statement(connection, statement):
    """Returns the rows as text, or an empty string if the connection's process has ended."""
    print(statement, file=connection.stdin, flush=True)
    return connection.stdout.readline().strip()


def insert_value(connection, value):
    return bool(run_statement(connection, f"insert into records values({value})"))


def check_rows(connection, directory):
    """Tries to insert 4 with `connection`, and closes it. A new connection must then read all committed values."""
    expected = str([1, 2, 3] + [4] * insert_value(connection, 4))
    connection.communicate()
    query = "select value from records order by value"
    values = wait_until(lambda: run_statement(open_connection(directory), query), 40, 1)
    return values != expected and f"committed {expected}, but a new connection reads {values or 'nothing'}"
