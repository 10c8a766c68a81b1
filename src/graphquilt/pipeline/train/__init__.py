"""Training: each partition alone until it aligns with the frame, and then all of them across the seams.

alone      trains one partition, rotates it onto the frame, and saves it
memory     keeps what training needs of each node from night to night
halo       fetches the vectors of the neighbours in other partitions
stitch     trains against those too
continued  does that on a continued night, and hard only where the graph has changed
proposals  agrees on the temperature of the next round
"""
