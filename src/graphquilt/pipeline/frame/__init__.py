"""The frame stage: embed the small graph of landmarks, whose vectors are the common space.

recall     takes last night's vectors, which is all that a run needs if it keeps the cut
vectors    links the landmarks, and diffuses random vectors over those links
seeds      divides the landmarks among the partitions, which starts the cut
anchors    chooses a partition's anchors from the frame
"""
