"""What no night needs: generating a graph, and estimating, scoring or reporting on a run."""
