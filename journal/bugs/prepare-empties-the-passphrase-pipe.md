# The first `account create` hung on a passphrase in a pipe

Found by an independent model tester of keys and handovers.

The launcher first runs `gavel prepare`. That encrypted its throwaway keys, which emptied the pipe, and its child then waited for a passphrase for ever.

`prepare` and its child now take no passphrase, at no cost.

The test is in `PackageIT`.
