"""How unevenly each relation's edges are spread over its targets, which bounds how strong its bias may be."""

from typing import Self

import numpy as np

from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.kernels.grouping import distinct, take
from graphquilt.method import handles, tuning
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.index.labels import Labels


class Spread(Columns):
    """How many nodes of a type have a degree of some grade in a relation, or in all, which is code -1."""

    relations: I64
    types: I32
    grades: I64
    nodes: I64

    @classmethod
    def of(cls, types: I32, degrees: Degrees) -> Self:
        have_edges = np.flatnonzero(degrees.relation_counts).astype(np.int32)
        relations = np.append(degrees.relations, np.full(len(have_edges), -1))
        types = take(types, np.append(degrees.nodes, have_edges))
        counts = np.append(degrees.edge_counts, take(degrees.of(), have_edges))
        kinds = handles.make(relations << 32 | types, types, counts)
        firsts, codes = distinct(kinds)
        return cls(relations[firsts], types[firsts], handles.grades(kinds[firsts]), np.bincount(codes))

    def usual_and_famous(self, relation: int | None, labels: Labels) -> I64:
        """The degrees of the median edge's target, and of the best sellers whose leads are bounded.

        They are of the type to which most edges lead.
        """
        targets = [type for type, sales in labels.sales.items() if relation in (None, *sales)]
        own = self.where(self.relations == (-1 if relation is None else relation))
        own = own.where(np.isin(own.types, targets)) if targets else own
        degrees = np.ceil(handles.DEGREES).astype(np.float64)
        commonest = np.bincount(own.types, own.nodes * degrees[own.grades], 1).argmax()
        nodes = np.bincount(own.grades, own.nodes * (own.types == commonest), len(degrees))
        edges = (nodes * degrees).cumsum()
        famous = len(nodes) - 1 - nodes[::-1].cumsum().searchsorted(list(tuning.MOST_LEADS_OF_FAME))
        return degrees[[edges.searchsorted(edges[-1] / 2), *famous.clip(min=0)]].astype(np.int64)
