# Standbys and outlooks
