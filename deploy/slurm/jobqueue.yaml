# One worker's job. Fit this to your site, and put it in ~/.config/dask/.
jobqueue:
  slurm:
    name: graphquilt
    cores: 8
    memory: 32GiB
    walltime: "06:00:00"
    # Scratch goes here, so it must be the machine's own disk.
    local-directory: /tmp
    # The workers read the night's TLS keys here, so every machine must mount it.
    shared-temp-directory: .
    # queue: batch
    # account: recommendations
    # interface: ib0
