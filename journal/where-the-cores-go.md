# Where the cores go
