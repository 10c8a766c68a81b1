"""The same pipeline under another code version, which stands for an upgraded machine."""

from graphquilt.pipeline.plan import layout, plan

__all__ = ["CODE_VERSION", "layout", "plan"]

CODE_VERSION = "next"
