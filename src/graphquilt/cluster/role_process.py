"""The entry point of one role's process. It imports only that role's code."""

import sys
import threading
from multiprocessing.connection import Connection

from graphquilt import logs
from graphquilt.cluster import metrics
from graphquilt.home import Home, Port


def main() -> None:
    _, role, home_path, name, pipe = sys.argv
    home = Home(home_path)
    logs.configure(node=name, role=role)
    threading.Thread(target=metrics.answer_scrapes, args=(Connection(int(pipe)),), daemon=True).start()
    if role == "store":
        from graphquilt.storage.node import serve
        from graphquilt.storage.wire import listen

        node = home.require_cluster().node(name)
        tls = home.credentials.server_context(admit_readers=True)
        cores = None if "store" in node.roles else node.slots
        listener = listen(node.listen, node.port_of(Port.STORE))
        serve(name, home.data_dir(name) / "store", listener, tls, cores=cores)
    elif role == "coordinator":
        from graphquilt.cluster import coordinator

        coordinator.serve(home, name)
    else:
        from graphquilt.cluster import worker

        worker.serve(home, name)


if __name__ == "__main__":
    main()
