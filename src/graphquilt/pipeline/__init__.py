"""The nightly run as a dataflow. `plan` shows all of it, and each stage has a module of steps."""
