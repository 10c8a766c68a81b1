# Nodes without edges are not offered

**Problem.** A listed node with no edge has a random vector. With as many unsold products as sold ones, 14% of Online Retail's lists of 20 similar products held one.

| Option | Why not, or why |
|---|---|
| A zero vector, or a bias of minus infinity | Every node is promised a unit vector, vector databases refuse both, and published runs would stay wrong. |
| Leave them out of the index only | Published runs would stay wrong, and so would a search with `only`. |
| **Readers drop a node that has no edge in any relation** | Every version has stored the degrees. New runs also leave such nodes out of the index, where they would only blur the cells. |

The degree in the relation that is asked for is the wrong test: a product that was viewed and never bought is known.
In an old index a round of cells may hold no node with edges, so a search now settles only once it has seen enough nodes.

As a query such a node is no better. `similar` gives it an empty list, and not an error, so that one node does not fail a batch. `recommend` gives it a query of zeros, and so the best sellers.
The run's own exam leaves these nodes out too. `test_nodes_without_edges.py` has the cases.
