"""Running on many machines: supervisors, the elected coordinator and the workers."""
