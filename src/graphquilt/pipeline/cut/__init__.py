"""The cut stage: give each node to one partition, so that few arcs are cut and the work is even.

votes       lets the nodes bid for their neighbours' partitions, and finds the prices
assignment  sends each node to the partition that has won it
"""
