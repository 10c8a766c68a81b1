"""The routes, and how errors are answered."""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from importlib.metadata import version
from itertools import islice, zip_longest
from typing import Any, Final, NamedTuple, TypeVar

from fastapi import FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from fastapi.responses import RedirectResponse
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, CollectorRegistry, Metric, generate_latest
from prometheus_client.core import GaugeMetricFamily, HistogramMetricFamily, InfoMetricFamily
from prometheus_client.registry import Collector
from starlette.exceptions import HTTPException

from graphquilt.errors import AccessDeniedError, GraphquiltError, UnknownNodeError, UsageError, describe
from graphquilt.serving import api
from graphquilt.serving.answers import Answers, Probe, Searched
from graphquilt.serving.editions import Editions
from graphquilt.serving.guard import WITHOUT_DATA, as_json, counted_paths, failure
from graphquilt.serving.shared import BUCKET_SECONDS, Shared

log = logging.getLogger(__name__)

THREADS = 32
_MISTAKES_NAMED = 3
Result = TypeVar("Result")

_ENOUGH_ITEMS: Final = 64
_PATIENCE_SECONDS: Final = 0.1
"""A call that takes longer may be waiting for a store, so the next begins beside it."""


class _Request(NamedTuple):
    items: Sequence[Any]
    results: asyncio.Future[list[Any]]


class _Call(NamedTuple):
    function: Callable[..., list[Any]]
    arguments: tuple[Hashable, ...]


class Batcher:
    """Merges the requests that wait into one call of the reader, much of whose cost is fixed.

    A request that finds no call of its kind under way waits for nothing.
    """

    def __init__(self) -> None:
        self._waiting: dict[_Call, deque[_Request]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def call(
        self, function: Callable[..., list[Result]], items: Sequence[Any], *arguments: Hashable
    ) -> list[Result]:
        """`function(items, *arguments)`, which gives a result for each item, in a thread."""
        call = _Call(function, arguments)
        if call not in self._waiting:
            self._waiting[call] = deque()
            self._keep(asyncio.create_task(self._drain(call)))
        request = _Request(items, asyncio.get_running_loop().create_future())
        self._waiting[call].append(request)
        return await request.results

    async def _drain(self, call: _Call) -> None:
        waiting = self._waiting[call]
        while waiting:
            batch, size = [], 0
            while waiting and size < _ENOUGH_ITEMS:
                if not (request := waiting.popleft()).results.cancelled():
                    batch.append(request)
                    size += len(request.items)
            answering = self._keep(asyncio.create_task(_answer(call, batch)))
            await asyncio.wait([answering], timeout=_PATIENCE_SECONDS)
        del self._waiting[call]

    def _keep(self, task: asyncio.Task[None]) -> asyncio.Task[None]:
        """The event loop refers to its tasks only weakly."""
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


async def _answer(call: _Call, batch: list[_Request]) -> None:
    def answers() -> list[Any]:
        """A client may hang up while this waits for a thread."""
        batch[:] = [request for request in batch if not request.results.cancelled()]
        return (
            call.function([item for each in batch for item in each.items], *call.arguments) if batch else []
        )

    try:
        results = iter(await asyncio.to_thread(answers))
    except Exception as error:
        if len(batch) > 1:  # Only those that would have failed alone may fail.
            await asyncio.gather(*(_answer(call, [request]) for request in batch))
        elif batch and not batch[0].results.cancelled():
            batch[0].results.set_exception(error)
        return
    for request in batch:
        own = list(islice(results, len(request.items)))
        if not request.results.cancelled():
            request.results.set_result(own)


def make_app(editions: Editions) -> FastAPI:
    app = FastAPI(
        title="graphquilt",
        version=version("graphquilt"),
        description="Each answer comes from one run, which it names. Ids in answers are always strings.",
        responses={"4XX": {"model": api.Failure}, "5XX": {"model": api.Failure}},
        redoc_url=None,
        redirect_slashes=False,
        telemetry={"tracing": False, "metrics": False, "logs": False},
        generate_unique_id_function=lambda route: route.name,
    )
    _add_questions(app, editions)
    _add_monitoring(app, editions)

    async def answer_error(request: Request, error: Exception) -> Response:
        run_id = None if request.scope["path"] in WITHOUT_DATA else editions.run_id
        return failure(*_status_and_message(error), run_id=run_id)

    for kind in GraphquiltError, OSError, HTTPException, RequestValidationError:
        app.add_exception_handler(kind, answer_error)
    # The guard checks the token before a body is read. This only lets the OpenAPI page send it.
    app.openapi()["components"]["securitySchemes"] = {"token": {"type": "http", "scheme": "bearer"}}
    app.openapi()["security"] = [{"token": []}, {}]
    return app


def _add_questions(app: FastAPI, editions: Editions) -> None:
    batcher = Batcher()
    # `nearest` needs no store if its type is in memory, so it shares no thread with requests that may wait.
    threads = defaultdict[str | None, ThreadPoolExecutor](lambda: ThreadPoolExecutor(THREADS))

    def is_approximate(asked: api.Recommend | api.Similar | api.Nearest) -> bool:
        return not asked.where and (editions.approximate if asked.approximate is None else asked.approximate)

    async def answer(edition: Answers, results: list[api.Ranking], probe: Probe | None) -> Response:
        if probe and probe not in edition.accuracies:
            await asyncio.to_thread(edition.measure, probe)
        accuracy = edition.accuracies[probe] if probe else api.Accuracy()
        return as_json({"run": edition.run.id, "results": results, **accuracy})

    @app.post("/v1/lookup", response_model=api.Nodes)
    async def lookup(asked: api.Lookup) -> Response:
        """Each node's unit vector, bias and degree. The vector of a node without edges is random."""
        edition = editions.served()
        recent = edition.recent  # An erasure replaces it, and what is found meanwhile must go too.
        if (results := recent.get(asked)) is None:
            results = await batcher.call(edition.lookup, asked.ids, asked.type, asked.relation)
            recent.put(asked, results)
        return as_json(api.Nodes(run=edition.run.id, results=results))

    @app.post("/v1/recommend", response_model=api.Rankings)
    async def recommend(asked: api.Recommend) -> Response:
        """For each source, the targets that it is most likely to have an edge to next."""
        edition = editions.served()
        sources = [(*each, asked.condition) for each in zip_longest(asked.ids, asked.exclude, asked.context)]
        searched, approximate = Searched(asked.among, asked.relation, asked.in_stock), is_approximate(asked)
        results = await batcher.call(
            edition.recommend, sources, asked.type, searched, asked.k, approximate, bool(asked.where)
        )
        return await answer(edition, results, Probe(asked.type, True, searched) if approximate else None)

    @app.post("/v1/similar", response_model=api.Rankings)
    async def similar(asked: api.Similar) -> Response:
        """For each node, the others with the highest cosine, however popular they are."""
        edition = editions.served()
        among = asked.among or asked.type  # Many generated clients send "" for a string that is not set.
        searched, approximate = Searched(among, None, asked.in_stock), is_approximate(asked)
        results = await batcher.call(
            edition.similar, asked.ids, asked.type, searched, asked.condition, asked.k, approximate
        )
        return await answer(edition, results, Probe(asked.type, False, searched) if approximate else None)

    @app.post("/v1/nearest", response_model=api.Rankings)
    async def nearest(asked: api.Nearest) -> Response:
        """For each of any vectors, the nodes with the highest cosine. A result's `id` is its position."""
        edition = editions.served()
        own = threads[asked.among if asked.among in edition.run.types else None]
        searched, approximate = Searched(asked.among, asked.relation, asked.in_stock), is_approximate(asked)
        results = await asyncio.wrap_future(own.submit(edition.nearest, asked, approximate))
        probe = Probe(asked.among, asked.with_bias or asked.relation is not None, searched)
        return await answer(edition, results, probe if approximate else None)

    @app.post("/v1/fold-in", response_model=api.FoldedIn)
    async def fold_in(asked: api.FoldIn) -> Response:
        """A vector for a node that is newer than the run, from its edges. Unknown neighbours are ignored."""
        edition = editions.served()
        vector = await asyncio.to_thread(edition.fold_in, asked.edges)
        return as_json(api.FoldedIn(run=edition.run.id, vector=vector))

    @app.get("/v1/run", response_model=api.Description)
    async def run() -> Response:
        """What is being served."""
        return as_json(editions.served().description)


def _add_monitoring(app: FastAPI, editions: Editions) -> None:
    registry = CollectorRegistry()
    registry.register(_RequestMetrics(app, editions.shared))
    registry.register(_EditionMetrics(editions))

    @app.get("/healthz")
    async def health() -> Response:
        """Succeeds whenever a worker is alive. It needs no token."""
        return as_json({"alive": True})

    @app.get("/readyz")
    async def readiness() -> Response:
        """Succeeds once a run is loaded. It needs no token."""
        editions.served()
        return as_json({"ready": True})

    @app.get("/metrics")
    def metrics() -> Response:
        """For Prometheus, over all the workers."""
        return Response(generate_latest(registry), media_type=CONTENT_TYPE_PLAIN_0_0_4)

    @app.get("/", include_in_schema=False)
    async def front_page() -> Response:
        return RedirectResponse("docs")


class _RequestMetrics(Collector):
    """The library would add the workers up through files in the temporary folder, which may be cleaned."""

    def __init__(self, app: FastAPI, shared: Shared) -> None:
        self._app = app
        self._shared = shared

    def collect(self) -> Iterator[Metric]:
        histogram = HistogramMetricFamily(
            "graphquilt_serve_request_seconds", "How long requests took.", labels=["path", "status"]
        )
        paths, seconds = counted_paths(self._app), self._shared.seconds.sum(axis=0)
        for path, status in zip(*seconds.nonzero(), strict=True):
            counts = self._shared.counts[:, path, status].sum(axis=0).cumsum().tolist()
            buckets = list(zip([*map(str, BUCKET_SECONDS), "+Inf"], counts, strict=True))
            histogram.add_metric([paths[path], str(status)], buckets, seconds[path, status])
        yield histogram


class _EditionMetrics(Collector):
    def __init__(self, editions: Editions) -> None:
        self._editions = editions

    def collect(self) -> Iterator[Metric]:
        yield GaugeMetricFamily(
            "graphquilt_serve_up_to_date_timestamp_seconds",
            "When the server last knew that it had the current run and stock lists.",
            float(self._editions.shared.up_to_date_at),
        )
        if self._editions.run_id is None:
            return
        served = self._editions.served().description
        yield InfoMetricFamily("graphquilt_serve_run", "The run that is served.", {"run": served["run"]})
        stock = GaugeMetricFamily("graphquilt_serve_stock_ids", "The size of a stock list.", labels=["type"])
        for type, size in served["stock"].items():
            stock.add_metric([type], size)
        yield stock


def _status_and_message(error: Exception) -> tuple[int, str]:
    match error:
        case HTTPException():
            return error.status_code, error.detail
        case RequestValidationError():
            mistakes = error.errors()[:_MISTAKES_NAMED]
            named = (f"{'.'.join(map(str, each['loc']))}: {each['msg']}" for each in mistakes)
            return 400, "; ".join(named).replace("Value error, ", "")
        case UnknownNodeError():
            return 404, str(error)
        case UsageError() if not isinstance(error, AccessDeniedError):
            return 400, str(error)
    log.warning("cannot answer: %s", describe(error))
    return 503, describe(error)
