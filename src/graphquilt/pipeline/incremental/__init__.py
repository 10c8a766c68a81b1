"""What an incremental run does in place of the frame, the cut and the training of every node.

stale_cut  keeps last night's partitions, and places the changed nodes
refresh    trains those nodes, and publishes them beside last night's others
adrift     places those whose neighbours are new too
"""
