"""Before 3.11.8, Python's `wrap_socket` drops a socket unclosed if its peer has just reset it (gh-113280).

The tests take every warning for an error. A filter for that one would hide our own leaks too.
"""

import ssl
import sys


def close_what_python_drops() -> None:
    if sys.version_info >= (3, 11, 8):
        return
    create = ssl.SSLSocket._create.__func__

    def create_or_close(*arguments, **options):
        try:
            return create(*arguments, **options)
        except OSError as error:
            if dropped := error.__traceback__.tb_next.tb_frame.f_locals.get("self"):
                dropped.close()
            raise

    ssl.SSLSocket._create = classmethod(create_or_close)
