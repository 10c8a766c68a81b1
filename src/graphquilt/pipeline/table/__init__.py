"""The steps that find the k best targets of every source in a published run.

plan      connects them
nodes     finds the sources, the allowed targets and the excluded pairs, through the run's directory
cells     divides those targets into cells, and brings together the sources that need the same ones
lists     scans each source's cells, writes the files, and measures them against an exact sample
"""
