"""The frame stage: embed the small graph of landmarks, whose vectors are the common space.

vectors  links the landmarks, and diffuses random vectors over those links
seeds    divides the landmarks among the partitions, which starts the cut
"""
