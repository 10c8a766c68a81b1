"""python clients.py OUT WHO HOME. Two readers, one of which stays on its run, and on r0 a customer of the server."""
import contextlib, http.client, json, os, random, sys, threading, time, zlib
from pathlib import Path

import graphquilt
import numpy as np

from world import VICTIMS, Log, Tables, tracer, victim

out, who, home = Path(sys.argv[1]), *sys.argv[2:]
log, tables, rng = Log(out), Tables(out), random.Random(who)
going = lambda: not (out / "stop").exists()


def call(kind, job, **about):
    entry = dict(who=who, start=time.time(), **about)
    try:
        entry["answer"] = job()
    except Exception as error:
        entry["error"] = f"{type(error).__name__}: {error}"[:300]
    return log(kind, **entry)


def reader(stays):
    while going():
        opened = []
        entry = call("open", lambda: opened.append(run := graphquilt.open(home)) or dict(run=run.id, night=run.night))
        for run in opened:
            for wait in [0, rng.uniform(5, 25), rng.uniform(5, 25)][:3 if stays else 1]:
                last = time.time() + wait
                while going() and time.time() < last:
                    time.sleep(0.3)
                call("scan", lambda: tables.scan(run), opened=entry["start"], run=run.id, is_first=not wait)
            call("close", lambda: run.close() or True)
        time.sleep(1)


def customer():
    def post(path, **body):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", 8000, timeout=200)) as connection:
            connection.request("POST", f"/v1/{path}", json.dumps(body), {"Content-Type": "application/json"})
            reply = connection.getresponse()
            said = json.loads(reply.read())
        assert reply.status == 200, f"{reply.status} {said}"
        return said

    def lookup(ids):
        said = post("lookup", type="shopper", ids=ids)
        return dict(run=said["run"], nodes=[[tables.index.get(f"shopper/{each['id']}", -1), *(
            [each["degree"], zlib.crc32(np.array(each["vector"], np.float32).tobytes())] if each["known"] else [-1, -1])] for each in said["results"]])

    def similar(id):
        said = post("similar", type="shopper", ids=[id], k=400)
        found = [tables.index.get(f"shopper/{item['id']}", -1) for item in said["results"][0]["items"]]
        return dict(run=said["run"], doubled=len(found) - len(set(found)), offered=[n for n in found if n < 0 or "victim" in tables.nodes[n]])

    shoppers = [key[8:] for key in tables.nodes if key.startswith("shopper/")]
    while going() and "error" in call("warming", lambda: lookup(shoppers[:1])):  # A server may answer 503 until it has loaded its first run.
        time.sleep(1)
    while going():
        newest = int((out / "newest").read_text() or 0)
        call("served", lambda: lookup([*map(tracer, range(max(0, newest - 6), newest + 1)), *map(victim, range(VICTIMS)), *rng.sample(shoppers, 8)]))
        call("searched", lambda: similar(victim(VICTIMS - 1 - rng.randrange(4))))
        time.sleep(0.7)


threads = [threading.Thread(target=job, args=args) for job, *args in [(reader, False), (reader, True), *[(customer,)] * (who == "r0")]]
[thread.start() for thread in threads], [thread.join() for thread in threads]
os._exit(0)
