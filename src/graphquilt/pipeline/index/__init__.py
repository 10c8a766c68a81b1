"""The index stage: give every node a number, and bring its edges to its holder.

parse      reads the input, and agrees on its types and relations
distinct   counts the distinct edges from a sample
row_sample keeps a sample of the rows that have times
overlap    finds what has become of the last run's sample
numbering  numbers the nodes, and chooses the landmarks
holdout    sets a few edges aside, on which the run is scored
route      sends the edges to the holders of their ends
collect    puts each holder's arcs together
weighing   derives from those what tonight trains on
"""
