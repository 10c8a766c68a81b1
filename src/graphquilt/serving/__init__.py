"""Answering lookups and searches over HTTP, from whichever run is current.

An *edition* is one run with one version of each stock list. Every answer comes from one edition. The server's
process watches for a new one, has every worker process load it, and then switches them all with one write to
shared memory. So no request waits for a load, and none goes back to an edition that an earlier one had left.

options      what the user asks for
server       the server's process: it owns the port, keeps the workers alive, and logs what is amiss
watcher      which run and which stock lists should be served
stock        reading a stock list, though someone may be writing it
attributes   reading a table of attributes, for requests with `where`
rollout      which editions the workers load, and when they switch
shared       the memory that they all share
editions     a worker's loaded editions, and which of them is served
answers      the answers of one edition, from the reader's calls
api          the JSON of requests and answers, and their limits
app          the routes, and how errors are answered
guard        who may ask, and how much
connections  taking connections, and their limits
worker       a worker's process

Only the last four import the web framework.
"""
