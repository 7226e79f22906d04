# Slow rounds
