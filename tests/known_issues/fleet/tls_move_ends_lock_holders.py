"""With TLS, a move ends the lock holders that a gateway cannot hand over in 5 s.

The gateway runs for a tenth of the time, so that a few thousand connections suffice. The control has no TLS.
"""

import resource
import signal
import time

from harness import IS_CONTROL, Client, Region, replace_hosts, run_script

CONNECTION_COUNT = 1900


def main():
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with Region("--cells=2", *([] if IS_CONTROL else ["--tls"]), settings={"group_count": 2}) as region:
        gateway = region.list_nodes(role="gateway", cell="cell1")[0]
        url = replace_hosts(region.create_database("shop"), gateway.address)
        clients = [Client(url, connect_timeout=20) for _ in range(CONNECTION_COUNT)]
        for client in clients:
            client.execute("SELECT pg_advisory_lock_shared(1)")
        move = region.start_command("db", "move", "--cell", "cell2", "shop")
        end_time = time.monotonic() + 15
        while time.monotonic() < end_time:
            region.signal_nodes([gateway], signal.SIGSTOP)
            time.sleep(0.027)
            region.signal_nodes([gateway], signal.SIGCONT)
            time.sleep(0.003)
        if move.wait(60):
            raise RuntimeError(f"db move failed: {move.stderr.read()}")
        held_count = sum(client.get_outcome("SELECT pg_advisory_unlock_shared(1)") == [("t",)] for client in clients)
        return held_count < CONNECTION_COUNT, f"expected {CONNECTION_COUNT} locks to be held, got {held_count}"


run_script(main)
