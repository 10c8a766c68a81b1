"""The nightly run as a dataflow. Start with `plan`, which shows all of it.

The steps are in the folders `index`, `frame`, `cut`, `pack`, `train` and `publish`, in that order. A folder
imports only from earlier ones, and from the modules here, which they all share. But `kept_cut` joins the work
of several folders into few steps, and only the plan imports it.

The stage that a step declares says when it runs, and where `status` counts its time. So the stitch is in
`train`, one step of `pack` counts as "stitch", and two of `publish` count as "index". The stage "align" has
no step, because the task that trains a partition also aligns it.
"""
