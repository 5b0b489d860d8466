# The final checks of 0.4.0

## Simulator
