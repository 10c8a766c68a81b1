# An address in another partition handed the old vector back

**Who found it.** The tests of erasure, once they ran with one landmark in 200 nodes too.

**How it showed.** Two nights after an erasure, 7 of 80 people had a cosine of about 0.8 with their old vectors.

**Cause.** The cut had parted each from their address. As the centre of a small component, the address waited for two rounds and then went only halfway, so it kept the old vector.

**Fix.** A bystander does not wait in the first round. None of the 80 now goes back.

**Cost.** None.

**Test.** `test_private_neighbours_do_not_hand_the_old_vector_back`, with few landmarks.
