"""The nightly run as a dataflow. Start with `plan`, which shows all of it.

Each stage has a folder of steps: `index`, `frame`, `cut`, `pack`, `train` and `publish`, in that order.
A stage imports only from earlier ones, and from the modules here, which they all share.
"""
