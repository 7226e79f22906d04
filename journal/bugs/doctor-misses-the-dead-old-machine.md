# The doctor blamed the firewall for a replacement's dead machine

Found by an independent model tester of the operators' tools.

The old machine stopped between `validator replace` and the new one's start. The new one rightly waited, but `doctor` said that too few others were up, and to check firewalls. The remedy is to stop it and give `replace --gone`.

`Health` did not say that a process waits for its former machine. It does now, at no cost, and `doctor` names the address and the remedy. The test is `OrphanedReplacementTest`.
