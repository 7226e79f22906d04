# `init` took a key folder inside the data folder

**Found by** an independent model tester of the operator's tools.

**How it showed.** `init --data X --keys X/keys` exited with 0, so the loss of a folder that needs no backup would take the key share.

**Cause.** Only a config's own `X/shard-N` was compared with the keys, and only when it was read.

**Fix.** `init` compares the folder that `--data` names before it writes anything. Both checks resolve links.

**Cost.** A config that an earlier `init` wrote so is still read, since it does not say what `--data` was.

**Test.** `AdministratorTest.keysInsideTheDataFolderAreRefusedBeforeAnythingIsWritten`.
