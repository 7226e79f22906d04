# The doctor blamed the firewall for a replacement's dead machine

Found by an independent model tester of the operators' tools.

The old machine stopped between `validator replace` and the new one's start. The new one rightly waited, but `doctor` said that too few others were up, and to check firewalls. The remedy is to stop it and give `replace --gone`.

`Health` does not say that a process waits for its former machine. It is open, and `OrphanedReplacementTest` shows it.
