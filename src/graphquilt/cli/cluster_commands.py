"""`graphquilt cluster ...` and `graphquilt node`."""

from pathlib import Path
from typing import Annotated

import typer

from graphquilt import logs
from graphquilt.cli.options import ClusterHomeOption, JsonOption
from graphquilt.errors import UsageError
from graphquilt.home import Home, Role
from graphquilt.home.description import DEFAULT_PORT, expand
from graphquilt.paths import local_path

app = typer.Typer(help="Describe, start, inspect and stop a cluster.", no_args_is_help=True)


@app.command()
def init(
    home: ClusterHomeOption,
    catalog: Annotated[str, typer.Option(help="Three or five hosts, such as 'm[0-2]' or 'a,b,c'.")],
    stores: Annotated[str, typer.Option(help="The hosts that keep data.")],
    workers: Annotated[str, typer.Option(help="The hosts that compute.")],
    coordinators: Annotated[str | None, typer.Option(help="By default, the catalog's hosts.")] = None,
    slots: Annotated[
        int | None, typer.Option(help="Tasks at once on a worker; by default one a core.")
    ] = None,
    port: Annotated[int, typer.Option(help="The first of the seven ports of each machine.")] = DEFAULT_PORT,
) -> None:
    """Write the description and credentials of a cluster of real machines. A host may have several roles."""
    from graphquilt.home.setup import create_cluster

    patterns: dict[Role, str] = {
        "catalog": catalog,
        "coordinator": coordinators or catalog,
        "store": stores,
        "worker": workers,
    }
    roles: dict[str, list[Role]] = {}
    for role, pattern in patterns.items():
        try:
            for host in dict.fromkeys(expand(pattern)):
                roles.setdefault(host, []).append(role)
        except ValueError as error:
            raise UsageError(str(error)) from error
    machines = ({"name": host, "roles": own, "port": port, "slots": slots} for host, own in roles.items())
    create_cluster(Home(home), machines)
    print(f"Described {len(roles)} machines. Copy {home} to each, and there run:")
    print(f"  graphquilt node --home {home} --name HOST")


@app.command()
def found(home: ClusterHomeOption) -> None:
    """Start a new catalog, with no runs, on running members whose disks are all empty."""
    from graphquilt.cluster.membership import starting

    starting.found(Home(home))
    print("A new catalog is running. If the stores held an earlier one's data, run `graphquilt adopt`.")


@app.command()
def resume(home: ClusterHomeOption) -> None:
    """Restart the catalog without the members that do not answer. Whatever only they know is lost."""
    from graphquilt.cluster.membership import starting

    starting.resume(Home(home))
    print("The catalog has a quorum.")


@app.command()
def renew(home: ClusterHomeOption) -> None:
    """Give this home's credentials ten more years. Old and new ones work together until the old expire."""
    from graphquilt.home.authority import renew_credentials

    credentials = Home(home).credentials
    renew_credentials(credentials)
    print(
        f"The credentials now last until {credentials.expiry():%Y-%m-%d}. Copy {credentials.folder} to every"
    )
    print("machine and restart them one at a time. After that, hand out new homes from `cluster reader`.")


@app.command()
def reader(out: Annotated[Path, typer.Argument(help="A new folder.")], home: ClusterHomeOption) -> None:
    """Write a home for a team that reads vectors: its credentials cannot write or run code."""
    from graphquilt.home.setup import create_reader

    create_reader(Home(home), Home(out))
    print(f"Wrote a reader's home to {out}")


@app.command()
def up(
    home: ClusterHomeOption,
    workers: Annotated[int | None, typer.Option(min=1, help="In a new cluster, 4 by default.")] = None,
    stores: Annotated[int | None, typer.Option(min=2, help="In a new cluster, 3 by default.")] = None,
) -> None:
    """Start a cluster on this machine, or restart those of its nodes that are down."""
    from graphquilt.cluster import local

    installation = Home(home)
    local.create(installation, workers, stores)
    paused = local.up(installation)
    total = len(installation.require_cluster().nodes)
    print(f"{total} nodes are up." + (f" Paused, and left so: {', '.join(paused)}." if paused else ""))


@app.command()
def down(home: ClusterHomeOption) -> None:
    """Stop the cluster's nodes on this machine. Their data stays."""
    from graphquilt.cluster import local

    local.down(Home(home))


@app.command()
def status(home: ClusterHomeOption, json: JsonOption = False) -> None:
    """Show which nodes are up, what they wait for, and which coordinator leads."""
    from graphquilt.cluster.health import cluster_status

    cluster = cluster_status(Home(home))
    if json:
        print(cluster.model_dump_json(indent=2))
        return
    name_width = max(len(node.name) for node in cluster.nodes)
    roles_width = max(len(",".join(node.roles)) for node in cluster.nodes)
    for node in cluster.nodes:
        print(f"{node.name:{name_width}}  {','.join(node.roles):{roles_width}}  {node.summary()}")
    for warning in cluster.warnings:
        print(f"warning: {warning}")


def node(
    home: ClusterHomeOption,
    name: Annotated[str, typer.Option(help="This machine's name in cluster.toml.")],
    data_dir: Annotated[Path | None, typer.Option(help="For its state; by default HOME/nodes/NAME.")] = None,
) -> None:
    """Run this machine's roles, and restart any that ends."""
    from graphquilt.cluster.supervisor import supervise

    installation = Home(home)
    state = local_path(data_dir or installation.data_dir(name), "--data-dir must be a local folder")
    logs.configure(node=name)
    supervise(installation, name, state.resolve())
