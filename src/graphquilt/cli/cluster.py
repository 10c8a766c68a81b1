"""`graphquilt cluster ...` and `graphquilt node`."""

from collections import defaultdict
from collections.abc import Collection
from contextlib import closing
from itertools import groupby
from pathlib import Path
from typing import Annotated

from typer import Argument, Option, Typer, echo

from graphquilt import logs
from graphquilt.cli.options import JsonOption
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.home.description import DEFAULT_PORT, expand
from graphquilt.paths import local_path

app = Typer(help="Describe, start, inspect and stop a cluster.", no_args_is_help=True)


def _folder(given: str) -> Home:
    return Home(local_path(given, "a cluster's home must be a folder"))


FolderOption = Annotated[Home, Option(envvar="GRAPHQUILT_HOME", parser=_folder, help="The cluster's folder.")]


@app.command()
def init(
    home: FolderOption,
    stores: Annotated[str, Option(help="The hosts that keep data.")],
    workers: Annotated[str, Option(help="The hosts that compute.")],
    catalog: Annotated[str, Option(help="Four hosts, such as 'm[0-3]', or up to six.")] = "",
    etcd: Annotated[str, Option(help="In place of --catalog, the URLs of your own etcd.")] = "",
    etcd_prefix: Annotated[str, Option(help="For this cluster's keys alone, such as 'vectors/'.")] = "",
    coordinators: Annotated[str | None, Option(help="By default, the catalog's hosts.")] = None,
    slots: Annotated[int | None, Option(help="Tasks at once on a worker; by default one a core.")] = None,
    port: Annotated[int, Option(help="The first of the seven ports of each machine.")] = DEFAULT_PORT,
    zone: Annotated[
        list[str] | None, Option(help="A zone and its hosts, such as 'a=m[0-19]'. Repeat it for each zone.")
    ] = None,
    copies: Annotated[
        int | None, Option(help="Of each run; by default 3, or 2 on under four stores.")
    ] = None,
) -> None:
    """Write the description and credentials of a cluster of real machines. A host may have several roles."""
    from graphquilt.home.setup import create_cluster

    patterns = {
        "catalog": catalog,
        "coordinator": coordinators or catalog,
        "store": stores,
        "worker": workers,
    }
    roles = defaultdict(list)
    for role, pattern in patterns.items():
        for host in dict.fromkeys(expand(pattern) if pattern else ()):
            roles[host].append(role)
    as_typed = {",".join(expand(pattern)): pattern for pattern in patterns.values()}
    entries: list[dict[str, object]] = []
    zones = _zones_of_hosts(zone or [], roles.keys())
    for (own, its_zone), hosts in groupby(roles, key=lambda host: (roles[host], zones.get(host))):
        names = ",".join(hosts)
        name = as_typed.get(names, names)
        entries.append({"name": name, "roles": own, "port": port, "slots": slots, "zone": its_zone})
    if etcd:
        create_cluster(home, entries, {"endpoints": expand(etcd), "prefix": etcd_prefix}, copies=copies)
        echo(f"Put etcd's ca.pem, and a client's cert.pem and key.pem, in {home.credentials.etcd.folder}.")
    else:
        create_cluster(home, entries, copies=copies)
    echo(f"Described {len(roles)} machines. Copy {home.location} to each, and there run:")
    echo(f"  graphquilt node --home {home.location} --name HOST")
    warn_of_a_weak_layout(home)


def _zones_of_hosts(options: list[str], hosts: Collection[str]) -> dict[str, str]:
    zones: dict[str, str] = {}
    for option in options:
        zone, _, pattern = option.partition("=")
        if not pattern:
            raise UsageError(f"expected --zone NAME=HOSTS, such as 'a=m[0-19]', found {option!r}")
        for host in expand(pattern):
            if host not in hosts:
                raise UsageError(f"the zone {zone} names {host}, which has no role")
            if zones.setdefault(host, zone) != zone:
                raise UsageError(f"{host} is in two zones, {zones[host]} and {zone}")
    return zones


def warn_of_a_weak_layout(home: Home) -> None:
    from graphquilt.cluster.health import weaknesses
    from graphquilt.cluster.membership.witnesses import want_of_a_fourth

    if cluster := home.cluster:
        for weakness in filter(None, [want_of_a_fourth(cluster), *weaknesses(cluster)]):
            echo(f"warning: {weakness}", err=True)


@app.command()
def found(home: FolderOption) -> None:
    """Start a new catalog, with no runs, on running members whose disks are all empty."""
    from graphquilt.cluster.restore import found

    found(home)
    echo("A new catalog is running. If the stores held an earlier one's data, run `graphquilt adopt`.")


@app.command()
def backup(file: Annotated[Path, Argument(help="The file to write.")], home: FolderOption) -> None:
    """Write the running catalog to one file. The vectors stay on the stores, and are not in it."""
    from graphquilt.cluster.backup import back_up

    echo(f"Wrote {len(back_up(home, file).keys):,} keys to {file}")


@app.command()
def restore(
    home: FolderOption,
    file: Annotated[Path | None, Argument(help="A backup, or a member's folder.")] = None,
    accept_loss: Annotated[
        bool, Option("--accept-loss", help="Go on though confirmed commits may be dropped.")
    ] = False,
) -> None:
    """Start the catalog again in a new epoch, from a backup or else from the best of the members' disks."""
    from graphquilt.cluster.restore import restore

    epoch = restore(home, file, accept_loss=accept_loss, say=echo)
    if accept_loss:
        carry_erasures_over(home)
    echo(f"The catalog is running, in epoch {epoch.number}.")


def carry_erasures_over(home: Home) -> None:
    """After a catalog has begun anew or gone back, take from the stores the erasures that it lacks."""
    from graphquilt.runs import erasures

    try:
        with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
            _, unheard = blobs.all_spaces()
            erased, doubt = erasures.gather(catalog, blobs)
        if erased:
            echo(f"The list of erased nodes has {len(erased.erasures):,} erasure(s).")
        if unheard:
            doubt = f"{min(unheard)} gave no answer, and may have more of the list"
    except UnavailableError as error:
        doubt = str(error)
    if doubt:
        echo(f"Repeat any `graphquilt erase` that is later than the last in `erase --status`: {doubt}.")


@app.command()
def write_off(
    nodes: Annotated[list[str], Argument(help="The stores or members whose volumes have gone for good.")],
    home: FolderOption,
) -> None:
    """Have these nodes go on in their own folders, without the volumes that they wait for."""
    from graphquilt.storage.catalog import disk_list

    cluster = home.require_cluster()
    with closing(home.catalog()) as catalog:
        stores = disk_list.known_stores(catalog).union(node.name for node in cluster.having("store"))
        if strange := set(nodes) - stores - cluster.member_addresses.keys():
            raise UsageError(f"{min(strange)} is not a store of this cluster, nor a catalog member")
        for store in stores.intersection(nodes):
            disk_list.write_off(catalog, store)
        catalog.commit(expect={}, delete=list(map(disk_list.member_mount_key, set(nodes))))
    echo(f"Nothing waits for an earlier volume of {', '.join(nodes)}.")
    echo("No blob is given up. `graphquilt cluster lost` names any that runs still wait for.")


@app.command()
def lost(home: FolderOption) -> None:
    """Name the blobs that have no sound copy, one a line. Runs that need them wait for `accept-loss`."""
    from graphquilt.progress import say
    from graphquilt.runs.copies import absent_stores, awaited_blobs, name_of
    from graphquilt.runs.ledger import Ledger

    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        absent = absent_stores(blobs, say)
        refs = awaited_blobs(ledger := Ledger(catalog), blobs, absent)
        runs = ledger.runs()
        away = [store for store, disk in blobs.disks().items() if not disk]
    for name in dict.fromkeys(map(name_of, refs)):
        echo(name)
    for run in runs:
        if own := [ref for ref in refs if run.owns(ref.space)]:
            echo(
                f"{len(own):,} of them, {sum(r.size for r in own) / 1e6:,.1f} MB, are run {run.id}'s",
                err=True,
            )
    if not refs:
        echo("No blob waits to be given up.", err=True)
        return
    if away:
        echo(f"warning: they may be on {', '.join(away)}, whose disks did not answer", err=True)
    echo("If no disk with them will return, give these names to `graphquilt cluster accept-loss`.", err=True)


@app.command()
def accept_loss(
    names: Annotated[list[str], Argument(help="The blobs, as `cluster lost` names them.")], home: FolderOption
) -> None:
    """Let runs do without these blobs. Nothing is deleted, and a copy that returns is used."""
    from graphquilt.progress import say
    from graphquilt.runs.copies import absent_stores, accept_losses
    from graphquilt.runs.ledger import Ledger

    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        accepted = accept_losses(Ledger(catalog), blobs, names, absent_stores(blobs, say))
    for name in sorted(set(names) - accepted):
        echo(f"{name} has a sound copy, and is not given up")
    echo(f"Runs do without {len(accepted):,} blob(s), unless a copy returns.")


@app.command()
def renew(home: FolderOption) -> None:
    """Give this home's credentials ten more years. Old and new ones work together until the old expire."""
    from graphquilt.home.authority import renew_credentials

    credentials = home.credentials
    renew_credentials(credentials)
    echo(f"They now last until {credentials.expiry():%Y-%m-%d}. Copy {credentials.folder} to every machine,")
    echo("and restart those one at a time. After that, hand out new homes from `cluster reader`.")


@app.command()
def reader(out: Annotated[Path, Argument(help="A new folder.")], home: FolderOption) -> None:
    """Write a home for a team that reads vectors: its credentials cannot write or run code."""
    from graphquilt.home.setup import create_reader

    create_reader(home, Home(out))
    echo(f"Wrote a reader's home to {out}")


@app.command()
def up(
    home: FolderOption,
    workers: Annotated[int | None, Option(min=1, help="In a new cluster, 4 by default.")] = None,
    stores: Annotated[int | None, Option(min=2, help="In a new cluster, 3 by default.")] = None,
    zones: Annotated[int | None, Option(min=1, help="Spread a new cluster over this many zones.")] = None,
) -> None:
    """Start a cluster on this machine, or restart those of its nodes that are down."""
    from graphquilt.cluster import local

    local.create(home, workers, stores, zones)
    warn_of_a_weak_layout(home)
    paused = local.up(home)
    total = len(home.require_cluster().nodes)
    echo(f"{total} nodes are up." + (f" Paused, and left so: {', '.join(paused)}." if paused else ""))


@app.command()
def down(home: FolderOption) -> None:
    """Stop the cluster's nodes on this machine. Their data stays."""
    from graphquilt.cluster import local

    local.down(home)


@app.command()
def status(home: FolderOption, as_json: JsonOption = False) -> None:
    """Show which nodes are up, what they wait for, and which coordinator leads."""
    from graphquilt.cli.status import print_table
    from graphquilt.cluster.health import cluster_status

    cluster = cluster_status(home)
    if as_json:
        echo(cluster.model_dump_json(indent=2))
        return
    rows = []
    for each in cluster.nodes:
        zone = {"zone": each.zone or ""} if home.require_cluster().zones else {}
        rows.append({"node": each.name, **zone, "roles": ",".join(each.roles), "state": each.summary()})
    print_table(rows)
    for warning in cluster.warnings:
        echo(f"warning: {warning}")


def node(
    home: FolderOption,
    name: Annotated[str, Option(help="This machine's name in cluster.toml.")],
    data_dir: Annotated[Path | None, Option(help="For its state; by default HOME/nodes/NAME.")] = None,
) -> None:
    """Run this machine's roles, and restart any that ends."""
    from graphquilt.cluster.supervisor import supervise

    state = local_path(data_dir or home.data_dir(name), "--data-dir must be a local folder")
    logs.configure(node=name)
    supervise(home, name, state.resolve())
