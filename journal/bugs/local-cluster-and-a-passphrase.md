# A local cluster could not start with a passphrase

A model reader saw that each process of `cluster up`, `demo` and `rehearse` read the passphrase's pipe again. Once that was mended, a real run showed that the ceremony's heap of 64 MB could not hold Argon2's 64 MB, with a pipe or a file.

**Fix.** A child gets the passphrase as the first line of its input, and 160 MB if there is one. That is all that it costs.

**Test.** `PackageIT.soDoesTheDemo`.
