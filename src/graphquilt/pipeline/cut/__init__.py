"""The cut stage: give each node to one partition, so that few arcs are cut and the work is even.

votes       lets the nodes bid for their neighbours' partitions, and finds the prices. A continued
            night has only one round of that, which starts from last night's cut
assignment  sends each node to the partition that has won it
"""
