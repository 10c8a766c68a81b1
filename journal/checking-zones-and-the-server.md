# Checking zones, spot machines, tables and the server from outside
