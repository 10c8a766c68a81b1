# Checks without excuses

The figures follow with the measurements.
