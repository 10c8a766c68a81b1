"""One night on Slurm. This process is the driver, and it submits a job for each worker.

    sbatch --requeue --cpus-per-task 2 --mem 16G --time 6:00:00 \\
        --wrap "python night.py s3://graphs/2027-01-05 s3://vectors/home --run-id 2027-01-05 --machines 20"

The size of a worker is in jobqueue.yaml. If Slurm requeues the driver, the run resumes under its ID.
"""

import argparse
import sys

from dask_jobqueue import SLURMCluster
from distributed import Client

import graphquilt


def main() -> None:
    parser = argparse.ArgumentParser(description="Make one run on workers that Slurm starts.")
    parser.add_argument("graph")
    parser.add_argument("home", help="A bucket, or a folder that every machine mounts.")
    parser.add_argument("--run-id", required=True)
    parser.add_argument("--machines", type=int, required=True)
    arguments = parser.parse_args()

    # Other people share the network, so Dask gets TLS keys that are made for this night alone.
    with SLURMCluster(processes=1, security=True) as cluster, Client(cluster) as client:
        cluster.scale(jobs=arguments.machines)
        try:
            run = graphquilt.embed(arguments.graph, arguments.home, run_id=arguments.run_id, scheduler=client)
        except graphquilt.GraphquiltError as error:
            print(f"error: {error}", file=sys.stderr)
            sys.exit(error.exit_code)
        with run:
            print(f"published run {arguments.run_id}, digest {run.digest}")


if __name__ == "__main__":
    main()
