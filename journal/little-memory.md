# A run with little memory

**Problem.** With little memory, 300 M edges read 49 GB from a disk that held 8.
