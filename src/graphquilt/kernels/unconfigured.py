"""Import this before Numba, which would obey a file in the current folder, even while it is imported.

That file may name a cache for it to unpickle, or any file for it to overwrite. No setting turns it off.
"""

import os

_is_file = os.path.isfile
os.path.isfile = lambda path: path != ".numba_config.yaml" and _is_file(path)
try:
    import numba
finally:
    os.path.isfile = _is_file

numba.config._config_fname = os.devnull
numba.config.reload_config()
