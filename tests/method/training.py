"""Train a model that has nothing to do with a partition."""

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.linalg import unit
from graphquilt.method import training
from graphquilt.method.model import Model
from graphquilt.method.tuning import Phase


def model_of(vectors) -> Model:
    return Model.on(fixed_point.table_of(unit(vectors)), len(vectors))


def steady(epochs, negatives, rate=1) -> Phase:
    return Phase(epochs, negatives, learning_rates=(rate, rate))


def train(model, objective, phase, seed, threads=1, speeds=None):
    speeds = np.ones(objective.arcs.nodes, np.float32) if speeds is None else speeds
    training.train(model, objective, phase, speeds, seed, threads)
