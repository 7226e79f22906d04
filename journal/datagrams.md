# Datagrams
